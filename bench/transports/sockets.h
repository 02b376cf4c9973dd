// IPv4 socket calls that throw on failure.
#pragma once

#include <sys/socket.h>

#include <stdexcept>

#include "hst/address.h"
#include "support/errors.h"
#include "support/files.h"

namespace hst::bench {

// A failed check invalidates the whole measurement.
inline void check_condition(bool condition, const char* failure) {
  if (!condition) throw std::runtime_error(failure);
}

template <typename Value>
void set_socket_option(const OwnedDescriptor& socket, int level, int name, Value value) {
  if (setsockopt(socket.get(), level, name, &value, sizeof value) != 0) {
    throw_from_errno(fmt::format("cannot set socket option {}", name));
  }
}

// `type` is the argument of socket(2). A TCP socket has TCP_NODELAY, Reno and the segment size of a
// 1,500-byte MTU.
OwnedDescriptor create_socket(int type);
void bind_socket(const OwnedDescriptor& socket, const SocketAddress& address);
void connect_socket(const OwnedDescriptor& socket, const SocketAddress& address);
// If the SYN of `socket` is unanswered, disconnects the socket and returns true.
bool cancel_pending_connect(const OwnedDescriptor& socket);
SocketAddress get_local_address(const OwnedDescriptor& socket);
OwnedDescriptor create_listener(const SocketAddress& address);
OwnedDescriptor accept_socket(const OwnedDescriptor& listener, int flags);

}  // namespace hst::bench
