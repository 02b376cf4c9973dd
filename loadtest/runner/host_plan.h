// One host's share of a scenario. It is a pure function of the scenario and the hosts file, so all hosts
// agree on it without communicating.
#pragma once

#include <functional>

#include "hst/cluster_file.h"
#include "loadtest/runner/hosts_file.h"
#include "loadtest/scenario/scenario.h"

namespace hst::runner {

using scenario::NodeIndex;
using scenario::NodeSet;

// Each proxy and terminal process runs on one of the first cores, and the nodes share the others.
struct CorePartition {
  std::size_t shard_core_count = 0;
  std::size_t node_core_count = 0;
};

struct HostPlan {
  std::size_t host_index = 0;
  std::size_t host_count = 1;
  std::string host_name;
  std::vector<ClusterNode> cluster_nodes;  // Of all hosts, indexed by NodeIndex.
  NodeSet local_nodes;
  std::vector<ClusterNode> controllers;  // Of all hosts.
  std::vector<std::size_t> local_controllers;
  std::vector<ClusterEdge> edges;  // Of all hosts.
  std::vector<std::size_t> local_services;
  int node_nice_increment = 0;
  std::optional<CorePartition> core_partition;
  std::vector<NodeSet> proxy_shards;  // The local nodes of each proxy process.
  std::vector<std::size_t> terminal_shards;
  std::size_t terminal_shard_count = 0;         // Of all hosts.
  bool has_core_per_shard = false;              // For each proxy and terminal process.
  std::optional<SocketAddress> echo_address;    // Where a server host answers round trip probes.
  std::vector<SocketAddress> probed_addresses;  // Of a few other server hosts, or of the only one.
};

// Returns an unused address of a host.
using AddressAllocator = std::function<SocketAddress(std::size_t host_index)>;

// Allocates consecutive ports from each Host::first_address on. It throws Error if they run out or overlap.
AddressAllocator make_consecutive_allocator(std::vector<Host> hosts);

HostPlan plan_host(const scenario::Scenario& scenario, const std::vector<Host>& hosts, std::size_t host_index,
                   const AddressAllocator& allocate_address);

}  // namespace hst::runner
