#include "bench/transports/sockets.h"

#include <netinet/tcp.h>

namespace hst::bench {

OwnedDescriptor create_socket(int type) {
  OwnedDescriptor result{socket(AF_INET, type | SOCK_CLOEXEC, 0)};
  if (result.get() < 0) throw_from_errno("cannot create a socket");
  if ((type & ~SOCK_NONBLOCK) == SOCK_STREAM) {
    set_socket_option(result, SOL_TCP, TCP_NODELAY, 1);
    set_socket_option(result, SOL_TCP, TCP_MAXSEG, 1460);
    // The host's default may be BBR, which paces and costs more for each ACK. A route's `congctl` overrides
    // this.
    set_socket_option(result, SOL_TCP, TCP_CONGESTION, std::to_array("reno"));
  }
  return result;
}

void bind_socket(const OwnedDescriptor& socket, const SocketAddress& address) {
  sockaddr_storage storage;
  if (bind(socket.get(), reinterpret_cast<sockaddr*>(&storage), to_sockaddr(address, storage)) != 0) {
    throw_from_errno("cannot bind " + to_string(address));
  }
}

void connect_socket(const OwnedDescriptor& socket, const SocketAddress& address) {
  sockaddr_storage storage;
  if (connect(socket.get(), reinterpret_cast<sockaddr*>(&storage), to_sockaddr(address, storage)) != 0 &&
      errno != EINPROGRESS) {
    throw_from_errno("cannot connect to " + to_string(address));
  }
}

bool cancel_pending_connect(const OwnedDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  const sockaddr no_address{.sa_family = AF_UNSPEC};
  return getsockopt(socket.get(), SOL_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_state == TCP_SYN_SENT &&
         connect(socket.get(), &no_address, sizeof no_address) == 0;
}

SocketAddress get_local_address(const OwnedDescriptor& socket) {
  sockaddr address{};
  socklen_t size = sizeof address;
  if (getsockname(socket.get(), &address, &size) != 0) throw_from_errno("cannot get a socket's address");
  return from_sockaddr(address);
}

OwnedDescriptor create_listener(const SocketAddress& address) {
  OwnedDescriptor listener = create_socket(SOCK_STREAM);
  set_socket_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  bind_socket(listener, address);
  if (listen(listener.get(), SOMAXCONN) != 0) throw_from_errno("cannot listen on " + to_string(address));
  return listener;
}

OwnedDescriptor accept_socket(const OwnedDescriptor& listener, int flags) {
  OwnedDescriptor result{accept4(listener.get(), nullptr, nullptr, flags | SOCK_CLOEXEC)};
  if (result.get() < 0) throw_from_errno("cannot accept a connection");
  return result;
}

}  // namespace hst::bench
