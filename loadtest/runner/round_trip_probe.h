#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst::runner {

// Measures plain UDP round trips to each of `peer_addresses` in turn, and answers other hosts' probes on
// `echo_address`. Its timer is not cancelled, so the loop must not run after its destruction.
class RoundTripProbe {
 public:
  // Receives each round trip time, or nothing for a probe without a reply.
  using Callback = std::function<void(std::optional<Duration>)>;

  // `peer_addresses` must not be empty. Throws Error if `echo_address` cannot be bound.
  RoundTripProbe(EventLoop& loop, const std::optional<SocketAddress>& echo_address,
                 std::vector<SocketAddress> peer_addresses, Callback callback);

 private:
  void send_probe();
  void receive_datagram(int descriptor);
  OwnedDescriptor open_socket(const SocketAddress& address);

  EventLoop& loop_;
  std::vector<SocketAddress> peer_addresses_;
  Callback callback_;
  OwnedDescriptor echo_socket_;
  std::map<bool, OwnedDescriptor> probe_sockets_;  // By SocketAddress::is_ipv4().
  std::uint64_t next_sequence_ = 0;
  std::map<std::uint64_t, TimePoint> send_times_;  // By sequence number, of the probes without a reply.
};

}  // namespace hst::runner
