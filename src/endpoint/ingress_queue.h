#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>

#include "base/timers.h"
#include "wire/packet_header.h"

namespace hst::core {

// In descending order of urgency.
enum class TrafficClass : std::uint8_t { kControl, kEstablished, kInProgress, kNewHandshake };

// Decides which received datagrams an endpoint handles before its next transmission, and keeps the others
// (protocol.md, "Overload"). Work is counted in nominal CPU time, so the order is deterministic.
class IngressQueue {
 public:
  struct Classification {
    TrafficClass traffic_class;
    Route route = 0;  // For kEstablished.
    bool runs_tls = false;
  };
  struct Datagram {
    SocketAddress source;
    Bytes bytes;
    TimePoint arrival_time;
    Classification classification;
  };

  // Returns whether the datagram may be handled at once, and then counts its work.
  bool try_admit(const Classification& classification, std::size_t size);
  // Returns false if the queue, or the connection's share of it, is full.
  [[nodiscard]] bool push(Datagram datagram);
  // Returns a datagram that has waited too long.
  std::optional<Datagram> pop_expired(TimePoint now);
  // Returns nothing once the slice is used up.
  std::optional<Datagram> pop_next(TimePoint now);
  // Call it for each transmission.
  void start_slice() { slice_ = {}; }

  bool is_empty() const { return size_ == 0; }
  // The longest recent wait of an established connection's datagram, fading out. Zero without overload.
  Duration get_delay(TimePoint now) const;

 private:
  struct Flow {
    std::list<Datagram> datagrams;
    std::size_t size = 0;
  };
  struct Slice {
    Duration work{};
    std::optional<Route> last_route;
    // Each lower class gets one datagram per slice, so that a drain or a resume cannot starve.
    bool has_served_in_progress = false;
    bool has_served_handshake = false;
  };

  void count_work(const Classification& classification, std::size_t size);
  Datagram pop_established(TimePoint now);
  Datagram pop_front(auto& queue);

  absl::flat_hash_map<Route, Flow> flows_;
  std::deque<Route> turns_;
  std::size_t turn_size_ = 0;  // What the first of `turns_` has had.
  std::deque<Datagram> in_progress_;
  std::deque<Datagram> handshakes_;
  std::size_t size_ = 0;
  Slice slice_;
  Duration peak_delay_{};
  TimePoint peak_time_;
};

}  // namespace hst::core
