// The system calls that move a TCP connection to a new socket. This is a lower bound for a handoff: it
// transfers no TLS state, sends no message between servers and moves no IP address.
#include <netinet/tcp.h>
#include <unistd.h>

#include "bench/cases/measurements.h"
#include "bench/transports/sockets.h"

namespace hst::bench {
namespace {

constexpr std::array<int, 2> kQueues{TCP_SEND_QUEUE, TCP_RECV_QUEUE};

struct TcpState {
  std::array<std::uint32_t, kQueues.size()> sequences;
  tcp_repair_window window;
  tcp_info info;
};

template <typename Value>
Value get_tcp_option(const OwnedDescriptor& socket, int name) {
  Value value{};
  socklen_t size = sizeof value;
  if (getsockopt(socket.get(), SOL_TCP, name, &value, &size) != 0) throw_from_errno("cannot read TCP state");
  return value;
}

// Requires empty queues. Closes `socket` without telling its peer.
TcpState export_socket(OwnedDescriptor socket) {
  set_socket_option(socket, SOL_TCP, TCP_REPAIR, TCP_REPAIR_ON);
  TcpState state{.window = get_tcp_option<tcp_repair_window>(socket, TCP_REPAIR_WINDOW),
                 .info = get_tcp_option<tcp_info>(socket, TCP_INFO)};
  for (std::size_t index = 0; index < kQueues.size(); ++index) {
    set_socket_option(socket, SOL_TCP, TCP_REPAIR_QUEUE, kQueues[index]);
    state.sequences[index] = get_tcp_option<std::uint32_t>(socket, TCP_QUEUE_SEQ);
  }
  socket = OwnedDescriptor{};
  return state;
}

OwnedDescriptor import_socket(const TcpState& state, const SocketAddress& local_address,
                              const SocketAddress& peer_address) {
  OwnedDescriptor socket{::socket(AF_INET, SOCK_STREAM, 0)};
  set_socket_option(socket, SOL_TCP, TCP_REPAIR, TCP_REPAIR_ON);
  for (std::size_t index = 0; index < kQueues.size(); ++index) {
    set_socket_option(socket, SOL_TCP, TCP_REPAIR_QUEUE, kQueues[index]);
    set_socket_option(socket, SOL_TCP, TCP_QUEUE_SEQ, state.sequences[index]);
  }
  bind_socket(socket, local_address);
  connect_socket(socket, peer_address);
  const std::uint32_t window_scales = state.info.tcpi_snd_wscale | state.info.tcpi_rcv_wscale << 16;
  set_socket_option(socket, SOL_TCP, TCP_REPAIR_OPTIONS,
                    std::array<tcp_repair_opt, 2>{
                        {{TCPOPT_WINDOW, window_scales}, {TCPOPT_MAXSEG, state.info.tcpi_snd_mss}}});
  set_socket_option(socket, SOL_TCP, TCP_REPAIR_WINDOW, state.window);
  set_socket_option(socket, SOL_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  return socket;
}

void verify_connection(const OwnedDescriptor& client, const OwnedDescriptor& server, std::uint32_t value) {
  set_socket_option(server, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 10});
  std::uint32_t received_value = 0;
  check_condition(send(client.get(), &value, sizeof value, 0) == sizeof value &&
                      recv(server.get(), &received_value, sizeof value, MSG_WAITALL) == sizeof value &&
                      received_value == value,
                  "a repaired TCP connection lost data");
}

}  // namespace

Measurement measure_tcp_repair(const RunOptions& options) {
  const int enabled = TCP_REPAIR_ON;
  if (setsockopt(create_socket(SOCK_STREAM).get(), SOL_TCP, TCP_REPAIR, &enabled, sizeof enabled) != 0)
    return {};
  const OwnedDescriptor listener = create_listener(parse_address("127.0.0.1:0"));
  const SocketAddress server_address = get_local_address(listener);
  const OwnedDescriptor client = create_socket(SOCK_STREAM);
  connect_socket(client, server_address);
  const SocketAddress client_address = get_local_address(client);
  OwnedDescriptor server = accept_socket(listener, 0);

  Duration cpu_time{};
  for (std::uint32_t index = 0; index < options.connection_count; ++index) {
    const Duration initial_cpu_time = read_cpu_time(getpid());
    server = import_socket(export_socket(std::move(server)), server_address, client_address);
    cpu_time += read_cpu_time(getpid()) - initial_cpu_time;
    verify_connection(client, server, index);
  }
  return {{{"cpu_per_handoff", get_microseconds_each(cpu_time, options.connection_count), "us"}}};
}

}  // namespace hst::bench
