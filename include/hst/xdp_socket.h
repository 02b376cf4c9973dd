// AF_XDP sockets, which bypass the kernel's IP and UDP layers and its firewall. See docs/operations/xdp.md.
#pragma once

#include <memory>
#include <vector>

#include "hst/event_loop.h"

namespace hst {

// Returns one socket for each receive queue of the Ethernet interface that has `address`. Pass them all to
// add_socket() of the UdpDriver on `loop` that has bound `address`; its own socket carries what they cannot.
// `buffer_size` is as in SocketConfig. Throws Error.
std::vector<std::unique_ptr<DatagramSocket>> open_xdp_sockets(EventLoop& loop, const SocketAddress& address,
                                                              std::size_t buffer_size);

}  // namespace hst
