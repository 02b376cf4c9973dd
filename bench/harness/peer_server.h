#pragma once

#include "bench/transports/transport.h"

namespace hst::bench {

inline constexpr std::size_t kMaxRedirectCount = 128;

// Does what a gateway does, on another transport: verifies logon tokens, logs orders with group commit if the
// cluster's log is enabled, and replies. It also stores copies for the servers that precede it in the cluster
// file. Prints "ready", and runs until it is killed.
//
// A datagram with up to kMaxRedirectCount account hashes, sent to the node's control address, redirects those
// accounts: the server sends each a redirect, upon which the terminal connects to the other gateway.
void run_peer_server(Implementation implementation, const ClusterConfig& cluster, const ClusterNode& node);

}  // namespace hst::bench
