#include "bench/harness/tcp_delay_relay.h"

#include <netinet/tcp.h>

#include <iostream>

#include "bench/transports/sockets.h"
#include "hst/event_loop.h"

namespace hst::bench {
namespace {

// Closed when the last callback that uses it has been destroyed.
using SharedSocket = std::shared_ptr<OwnedDescriptor>;

// No byte enters the link before `departure_time`. Writes block, because both ends always read.
void relay_direction(EventLoop& loop, const SharedSocket& source, const SharedSocket& destination,
                     Duration delay, TimePoint departure_time) {
  loop.watch_descriptor(source->get(), {.is_readable = true}, [=, &loop](Readiness) mutable {
    std::array<std::uint8_t, 65536> buffer;
    const ssize_t size = std::max<ssize_t>(0, recv(source->get(), buffer.data(), buffer.size(), 0));
    // A delayed ACK would stall a new connection at its initial congestion window.
    set_socket_option(*source, SOL_TCP, TCP_QUICKACK, 1);
    // Strictly increasing deadlines keep the timers in order.
    departure_time = std::max(departure_time + Duration{1}, loop.get_time());
    loop.add_timer(departure_time + delay,
                   [destination, data = Bytes(buffer.begin(), buffer.begin() + size)] {
                     if (data.empty()) {
                       shutdown(destination->get(), SHUT_WR);
                     } else {
                       send(destination->get(), data.data(), data.size(), MSG_NOSIGNAL);
                     }
                   });
    if (size == 0) loop.unwatch_descriptor(source->get());
  });
}

void relay_connections(EventLoop& loop, const SocketAddress& address, const SocketAddress& server_address,
                       Duration rtt) {
  const auto listener = std::make_shared<OwnedDescriptor>(create_listener(address));
  loop.watch_descriptor(listener->get(), {.is_readable = true}, [=, &loop](Readiness) {
    const auto client = std::make_shared<OwnedDescriptor>(accept_socket(*listener, 0));
    const auto server = std::make_shared<OwnedDescriptor>(create_socket(SOCK_STREAM));
    connect_socket(*server, server_address);
    relay_direction(loop, client, server, rtt / 2, loop.get_time() + rtt);
    relay_direction(loop, server, client, rtt / 2, loop.get_time());
  });
}

}  // namespace

void run_tcp_delay_relay(const ClusterNode& node, Duration client_rtt, Duration server_rtt) {
  EventLoop loop;
  relay_connections(loop, node.public_address, node.listen_address, client_rtt);
  relay_connections(loop, node.peer_address, node.listen_address, server_rtt);
  std::cout << "ready" << std::endl;
  loop.run();
}

}  // namespace hst::bench
