#pragma once

#include "apps/cluster/cluster_file.h"

namespace hst::bench {

// Relays TCP connections from the node's public address to its listen address, with half of `rtt` in each
// direction. A client's first bytes wait one more `rtt`, as they would for the TCP handshake. Prints "ready",
// and runs until it is killed.
void run_tcp_delay_relay(const ClusterNode& node, Duration rtt);

}  // namespace hst::bench
