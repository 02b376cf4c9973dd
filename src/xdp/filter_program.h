#pragma once

#include "support/files.h"
#include "xdp/network_interface.h"

namespace hst::xdp {

// An XDP program that passes the UDP datagrams for one address to the AF_XDP socket of their receive queue.
// The kernel gets all other frames, and those with a VLAN tag, IP options or fragmentation. The kernel
// detaches the program when this object is destroyed or the process dies.
class FilterProgram {
 public:
  // Frames above `max_frame_size` also go to the kernel. Throws Error.
  FilterProgram(const NetworkInterface& interface, const SocketAddress& address, std::size_t max_frame_size);

  // Throws Error.
  void add_socket(std::uint32_t queue_index, int socket_descriptor);

 private:
  NetworkInterface interface_;
  OwnedDescriptor socket_map_;
  OwnedDescriptor link_;
};

}  // namespace hst::xdp
