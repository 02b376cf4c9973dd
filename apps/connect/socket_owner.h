#pragma once

#include <sys/types.h>

#include <optional>

#include "hst/address.h"

namespace hst {

// Returns the user that created this network namespace's TCP socket from `source` to `destination`. Empty if
// no process has that socket open, or if the kernel does not answer sock_diag(7) requests.
std::optional<uid_t> find_socket_owner(const SocketAddress& source, const SocketAddress& destination);

}  // namespace hst
