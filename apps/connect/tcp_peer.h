// Identifies the process at the other end of a local TCP connection.
#pragma once

#include <sys/types.h>

#include <optional>

#include "hst/address.h"
#include "support/files.h"

namespace hst {

// Non-blocking. Throws Error.
OwnedDescriptor create_listening_socket(const SocketAddress& address);
SocketAddress get_socket_address(const OwnedDescriptor& socket);

// The user that created this network namespace's TCP socket from `source` to `destination`. Empty if the
// kernel no longer knows it, or does not answer sock_diag(7) requests.
std::optional<uid_t> find_socket_owner(const SocketAddress& source, const SocketAddress& destination);
// Whether the peer of `socket` is local and has ended its direction, even if its FIN has not arrived yet.
bool has_peer_finished(const OwnedDescriptor& socket);

// False if the kernel forgets a socket's user at close(2).
bool is_closed_socket_user_known();
// Every kernel forgets a closed socket's user once its FIN is acknowledged. After this call, the connections
// of `listening_socket` therefore drop every FIN, which the peer retransmits, until release_fin_segments().
// Has no effect unless is_closed_socket_user_known().
void hold_fin_segments(const OwnedDescriptor& listening_socket);
void release_fin_segments(const OwnedDescriptor& accepted_socket);

}  // namespace hst
