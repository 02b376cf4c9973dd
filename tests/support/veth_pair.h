// Two private networks that a virtual Ethernet cable joins.
#pragma once

#include <memory>

#include "hst/address.h"
#include "support/files.h"

namespace hst {

// The calling thread, and the threads and processes that it starts, are on one side until destruction.
class VethPair {
 public:
  enum class Side : std::uint8_t { kServer, kClient };  // The interfaces are named "server" and "client".

  // Enters the server's side. Returns null if the system does not permit network namespaces or veth.
  static std::unique_ptr<VethPair> try_create(unsigned queue_count = 1);
  ~VethPair();
  VethPair(const VethPair&) = delete;
  VethPair& operator=(const VethPair&) = delete;

  void enter_side(Side side) const;
  static SocketAddress make_address(Side side, std::uint16_t port, bool is_ipv4 = true);

 private:
  VethPair();

  OwnedDescriptor original_namespace_;
  std::array<OwnedDescriptor, 2> namespaces_;  // By Side.
};

// Runs ip(8) in the calling thread's namespace, and returns whether it succeeded.
bool run_ip_command(std::string_view arguments);
// Whether the kernel has AF_XDP, and this process may use it.
bool is_xdp_permitted();

}  // namespace hst
