#pragma once

#include "bench/transports/transport.h"

namespace hst::bench {

// Does what a gateway does, on another transport: verifies logon tokens, logs orders with group commit if the
// cluster's log is enabled, and replies. Prints "ready", and runs until it is killed.
//
// A datagram with an account name, sent to the node's control address, redirects that account: the server
// sends it a venue::Report, upon which the terminal connects to the other gateway.
void run_peer_server(Implementation implementation, const ClusterConfig& cluster, const ClusterNode& node);

}  // namespace hst::bench
