#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>
#include <memory_resource>

#include "base/timers.h"
#include "hst/endpoint.h"
#include "wire/frames.h"
#include "wire/packet_header.h"

namespace hst::core {

// In descending order of urgency.
enum class TrafficClass : std::uint8_t { kControl, kQuery, kEstablished, kInProgress, kNewHandshake };

// Decides which received datagrams an endpoint handles before its next transmission, and keeps the others
// (protocol.md, "Overload"). Work is counted in nominal CPU time, because the time stands still during a
// call.
class IngressQueue {
 public:
  // Bounds how long a vote or a commit waits for other work.
  static constexpr Duration kSliceWork = 3ms;
  // A wait of up to two slices is an ordinary burst.
  static constexpr Duration kMinReportedDelay = 2 * kSliceWork;

  struct Classification {
    TrafficClass traffic_class;
    Route route = 0;                    // For kEstablished.
    std::optional<Token> first_flight;  // Identifies the handshake for which the datagram starts TLS work.
    Duration handshake_age{};           // Since the sender's first transmission, by its own claim.
  };
  struct Datagram {
    SocketAddress source;
    std::pmr::vector<std::uint8_t> bytes;  // Destroy it before the next start_slice().
    TimePoint arrival_time;
    Classification classification;
  };

  // Whether an earlier copy is queued. A copy that outlasted its handshake would start another.
  bool is_duplicate(const Classification& classification) const {
    return classification.traffic_class == TrafficClass::kNewHandshake &&
           queued_tokens_.contains(*classification.first_flight);
  }
  // Returns whether the datagram may be handled at once, and then counts its work.
  bool try_admit(const Classification& classification, std::size_t size);
  // Returns false if the queue, or the connection's share of it, is full.
  [[nodiscard]] bool push(const ReceivedDatagram& received, TimePoint arrival_time,
                          const Classification& classification);
  void observe_socket(TimePoint now, bool is_backlogged);
  // Small slices prevent needless failovers, but on a shared core their fixed costs prolong the overload.
  void require_short_iterations() { needs_short_iterations_ = true; }
  // Clients that have been deferred for `backlog_time` can share larger slices.
  void set_retry_backlog_time(Duration backlog_time);
  // Returns a datagram that has waited too long.
  std::optional<Datagram> pop_expired(TimePoint now);
  // Returns nothing once the slice is used up.
  std::optional<Datagram> pop_next(TimePoint now);
  // Call it for each transmission.
  void start_slice();

  bool is_empty() const { return size_ == 0; }
  // Whether the waiting new clients more than fill the next slice.
  bool has_handshake_backlog() const;
  // When pop_expired() or the next slice will return a datagram.
  TimePoint get_deadline(TimePoint now) const;
  // The longest recent wait of an established connection's datagram, fading out. Zero without overload.
  Duration get_delay(TimePoint now) const;
  bool has_recent_socket_backlog(TimePoint now) const { return now <= query_hold_time_; }
  // How long the oldest datagram of kInProgress has waited.
  Duration get_in_progress_wait(TimePoint now) const {
    return in_progress_.empty() ? 0s : now - in_progress_.front().arrival_time;
  }

 private:
  // The fixed cost of an iteration is still small beside these 30 turns.
  static constexpr Duration kMinSliceWork = kSliceWork / 8;

  struct Flow {
    explicit Flow(std::pmr::memory_resource* memory) : datagrams(memory) {}

    std::pmr::list<Datagram> datagrams;
    std::size_t size = 0;
  };
  struct Slice {
    Duration work{};
    Duration query_work{};
    std::optional<Route> last_route;
    bool is_measured = false;
    // Each lower class gets a part of every slice, so that a drain or a resume cannot starve.
    Duration in_progress_work{};
    bool has_served_handshake = false;
  };

  Duration get_slice_work() const {
    return needs_short_iterations_ ? max_slice_work_ : kSliceWork + extra_slice_work_;
  }
  bool has_time() const { return slice_.work < get_slice_work(); }
  bool has_time_for_queries() const;
  // Call it when a slice has left datagrams waiting.
  void adapt_slice_size(TimePoint now);
  std::deque<Datagram>& get_queue(TrafficClass traffic_class);
  void count_work(const Classification& classification, std::size_t size);
  Datagram pop_established(TimePoint now);
  Datagram pop_front(auto& queue);

  // Unlike malloc, the pool touches no freed block and leaves no holes between the connections.
  std::pmr::unsynchronized_pool_resource memory_;
  bool has_excess_memory_ = false;
  absl::flat_hash_map<Route, Flow> flows_;
  std::deque<Route> turns_;
  std::size_t turn_size_ = 0;  // What the first of `turns_` has had.
  std::deque<Datagram> queries_;
  std::deque<Datagram> in_progress_;
  std::deque<Datagram> handshakes_;
  absl::flat_hash_set<Token> queued_tokens_;  // Of `handshakes_`.
  std::size_t size_ = 0;
  Slice slice_;
  Duration max_slice_work_ = kMinSliceWork;
  Duration extra_slice_work_{};
  std::optional<TimePoint> last_slice_time_;  // Empty if the queue has been empty since.
  TimePoint backlog_start_time_ = kNever;
  TimePoint query_hold_time_ = kImmediately;  // No query is handled up to this time.
  bool needs_short_iterations_ = false;
  Duration peak_delay_{};
  TimePoint peak_time_;
};

}  // namespace hst::core
