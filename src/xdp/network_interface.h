#pragma once

#include <string>

#include "xdp/udp_frame.h"

namespace hst::xdp {

struct NetworkInterface {
  std::string name;
  int index = 0;
  MacAddress mac_address{};
  std::size_t mtu = 0;
  std::uint32_t receive_queue_count = 0;
};

// Returns the Ethernet interface that has the IP address of `address`. Throws Error if there is none.
NetworkInterface find_interface(const SocketAddress& address);

// Returns `result` of a call of libbpf or libxdp. If it is negative, throws an Error with the likely remedy.
int check_xdp_result(int result, std::string_view operation, const NetworkInterface& interface);

}  // namespace hst::xdp
