#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "connection/connection_table.h"

namespace hst::core {

// Shares one rate among an endpoint's background senders, and lowers it while they meet a delay
// (protocol.md, "Background traffic"). It limits what enters their send buffers, so it paces their producers'
// CPU time too, and a link's other messages overtake the rest.
class BackgroundPacer {
 public:
  BackgroundPacer(EndpointContext& context, ConnectionTable& table) : context_(context), table_(table) {}

  // Returns how many of `size` bytes `connection` may write now. If that is fewer, Writable follows.
  std::size_t acquire_bytes(Connection& connection, std::size_t size);
  // See PeerNetwork::take_background_turn().
  PeerNetwork::BackgroundTurn take_turn(Connection& connection, std::size_t max_size);
  void count_background_input(std::size_t size) { background_input_size_ += size; }
  // Grants the next turns, each with a Writable event.
  void grant_due_turns();
  TimePoint get_deadline() const { return waiters_.empty() ? kNever : send_time_; }

 private:
  static constexpr double kInitialRate = 2e6;  // Like all rates, in bytes per second.

  // The rate is constant during one interval.
  struct Interval {
    TimePoint start_time;
    std::uint64_t start_input_size = 0;
    std::size_t delivered_size = 0;
    bool is_rate_limited = false;
    // Of the sender with the lowest delay. A queue that only some senders meet is not on the shared uplink.
    Duration min_delay = Duration::max();
    Duration rtt{};
  };

  struct Progress {
    StreamOffset saved_offset;
    TimePoint time;
  };

  void measure_progress(ConnectionHandle handle, const Stream& stream);
  void update_rate();
  std::size_t get_turn_size(Duration duration) const;
  // Returns its size.
  std::size_t charge_awaited_turn(std::size_t max_size);
  void charge_bytes(std::size_t size, Duration max_credit);

  EndpointContext& context_;
  ConnectionTable& table_;
  double rate_ = kInitialRate;
  double peak_rate_ = 0;   // Of the recent deliveries.
  double input_rate_ = 0;  // Of the endpoint, without `background_input_size_`.
  std::uint64_t background_input_size_ = 0;
  bool is_starting_ = true;
  Interval interval_;
  // Since when every sample has had a long delay that no endpoint's queue explains, or kNever.
  TimePoint network_queue_time_ = kNever;
  TimePoint share_start_time_ = kImmediately;                 // After a standing queue.
  absl::flat_hash_map<ConnectionHandle, Progress> progress_;  // Of the recent senders.
  TimePoint send_time_;
  std::deque<ConnectionHandle> waiters_;
  absl::flat_hash_map<ConnectionHandle, std::size_t> grants_;  // Zero for each of `waiters_`.
};

}  // namespace hst::core
