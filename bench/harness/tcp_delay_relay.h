#pragma once

#include "hst/cluster_file.h"

namespace hst::bench {

// Relays TCP connections from the node's public address to its listen address, with half of `client_rtt` in
// each direction, and from its peer address with half of `server_rtt`. A client's first bytes wait one more
// RTT, as they would for the TCP handshake. Prints "ready", and runs until it is killed.
void run_tcp_delay_relay(const ClusterNode& node, Duration client_rtt, Duration server_rtt);

}  // namespace hst::bench
