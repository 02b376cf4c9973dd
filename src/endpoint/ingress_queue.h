#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>
#include <memory_resource>

#include "endpoint/work_scheduler.h"
#include "hst/endpoint.h"
#include "wire/frames.h"
#include "wire/packet_header.h"

namespace hst::core {

// The received datagrams that wait for their class's time (protocol.md, "Scheduler"). Established connections
// take turns. The other classes are FIFO queues whose datagrams expire.
class IngressQueue {
 public:
  struct Classification {
    TrafficClass traffic_class;
    Route route = 0;                    // For kEstablished.
    std::optional<Token> first_flight;  // Identifies the handshake for which the datagram starts TLS work.
    Duration handshake_age{};           // Since the sender's first transmission, by its own claim.
  };
  struct Datagram {
    SocketAddress source;
    std::pmr::vector<std::uint8_t> bytes;  // Destroy it before the next release_memory().
    TimePoint arrival_time;                // At the socket.
    TimePoint push_time;
    Classification classification;
  };

  // Whether an earlier copy is queued. A copy that outlasted its handshake would start another.
  bool is_duplicate(const Classification& classification) const {
    return classification.traffic_class == TrafficClass::kNewHandshake &&
           queued_tokens_.contains(*classification.first_flight);
  }
  // Returns false if the queue, or the connection's share of it, is full.
  [[nodiscard]] bool push(const ReceivedDatagram& received, const Classification& classification,
                          TimePoint arrival_time, TimePoint now);
  // Requires has_datagrams().
  Datagram pop(TrafficClass traffic_class);
  std::optional<Datagram> pop_expired(TimePoint now);
  // Frees what a backlog has allocated, once it has ended.
  void release_memory();

  bool is_empty() const { return size_ == 0; }
  bool has_datagrams(TrafficClass traffic_class) const {
    return traffic_class == TrafficClass::kEstablished ? !turns_.empty() : !get_fifo(traffic_class).empty();
  }
  // How long the oldest datagram of a class other than kEstablished has been queued.
  Duration get_wait(TrafficClass traffic_class, TimePoint now) const {
    return has_datagrams(traffic_class) ? now - get_fifo(traffic_class).front().push_time : 0s;
  }
  // Whether the connection has more than one turn queued.
  bool has_flow_backlog(Route route) const;

 private:
  struct Flow {
    explicit Flow(std::pmr::memory_resource* memory) : datagrams(memory) {}

    std::pmr::list<Datagram> datagrams;
    std::size_t size = 0;
  };

  const std::deque<Datagram>& get_fifo(TrafficClass traffic_class) const {
    return fifos_[static_cast<std::size_t>(traffic_class)];
  }
  Datagram pop_established();
  Datagram pop_front(auto& queue);

  // Unlike malloc, the pool touches no freed block and leaves no holes between the connections.
  std::pmr::unsynchronized_pool_resource memory_;
  bool has_excess_memory_ = false;
  absl::flat_hash_map<Route, Flow> flows_;
  std::deque<Route> turns_;
  std::size_t turn_size_ = 0;  // What the first of `turns_` has had.
  std::array<std::deque<Datagram>, kQueuedClasses.size()> fifos_;
  absl::flat_hash_set<Token> queued_tokens_;  // Of kNewHandshake.
  std::size_t size_ = 0;
};

}  // namespace hst::core
