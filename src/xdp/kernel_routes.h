#pragma once

#include <optional>

#include "support/files.h"
#include "xdp/network_interface.h"

namespace hst::xdp {

// Reads the kernel's routing and neighbor tables over netlink. No call waits.
class KernelRoutes {
 public:
  // For datagrams from `source` over `interface`. Throws Error.
  KernelRoutes(const NetworkInterface& interface, const SocketAddress& source);

  // Returns the MAC address to which the kernel would send a datagram for `destination`. Returns nothing if
  // it would use another interface or would first have to resolve or confirm that address.
  std::optional<MacAddress> find_next_hop(const SocketAddress& destination);

 private:
  std::optional<SocketAddress> find_neighbor(const SocketAddress& destination);
  std::optional<MacAddress> find_mac_address(const SocketAddress& neighbor);
  // Sends a request with `body`, and returns the body of the reply, which is empty after an error.
  Bytes exchange_messages(std::uint16_t type, ByteView body);

  int interface_index_;
  SocketAddress source_;
  OwnedDescriptor socket_;
};

}  // namespace hst::xdp
