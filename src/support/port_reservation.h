#pragma once

#include <vector>

#include "hst/address.h"
#include "support/files.h"

namespace hst {

// Chooses loopback ports that are free for UDP and TCP. While it exists, no other PortReservation on this
// machine chooses them, nor does the kernel for port 0, so a node can stop and bind its port again.
class PortReservation {
 public:
  // Returns 127.0.0.1 with a new port, which is not bound. Throws Error if none is left.
  SocketAddress reserve_address();

 private:
  void reserve_block();

  std::vector<OwnedDescriptor> block_locks_;
  unsigned next_port_ = 0;
  unsigned end_port_ = 0;
};

}  // namespace hst
