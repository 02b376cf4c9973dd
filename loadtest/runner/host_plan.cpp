#include "loadtest/runner/host_plan.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "loadtest/runner/load_estimate.h"
#include "support/errors.h"

namespace hst::runner {
namespace {

using scenario::Scenario;

// One socket for each terminal stays within a limit of 20,000 descriptors.
constexpr double kMaxTerminalsPerProcess = 16'000;

// Linux moves a thread to the core that wakes it. Hundreds of nodes would gather on one proxy's core, and
// starve it even at the lowest priority.
constexpr std::size_t kMaxUnpinnedNodesPerCore = 16;

// With several, one slow peer does not change a host's median round trip time.
constexpr std::size_t kMaxProbedHostCount = 8;

// The lowest that a cluster file allows.
constexpr double kBookNodeWeight = 1e-6;

std::size_t round_up(double value) { return static_cast<std::size_t>(std::ceil(value)); }

std::vector<std::size_t> select_hosts(const std::vector<Host>& hosts, bool Host::* role) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (hosts[index].*role) indexes.push_back(index);
  }
  return indexes;
}

void assign_nodes(const Scenario& scenario, const std::vector<Host>& hosts,
                  const AddressAllocator& allocate_address, HostPlan& plan) {
  const std::vector<std::size_t> server_hosts = select_hosts(hosts, &Host::has_servers);
  const bool has_terminal_proxy = needs_terminal_proxy(scenario);
  const bool has_server_proxy = needs_server_proxy(scenario);
  for (NodeIndex index = 0; index < scenario.get_node_count(); ++index) {
    const std::size_t host = server_hosts[index % server_hosts.size()];
    ClusterNode node =
        scenario.is_gateway(index)
            ? make_cluster_node(NodeRole::kGateway, index - scenario.admission_count, allocate_address(host))
            : make_cluster_node(NodeRole::kAdmission, index, allocate_address(host));
    if (scenario.is_gateway(index) && index - scenario.admission_count < scenario.book_node_count)
      node.weight = kBookNodeWeight;
    if (has_terminal_proxy) node.public_address = allocate_address(host);
    if (has_server_proxy) node.peer_address = allocate_address(host);
    if (scenario.has_controller_cut()) node.controller_link_address = allocate_address(host);
    plan.cluster_nodes.push_back(std::move(node));
    if (host == plan.host_index) plan.local_nodes.push_back(index);
  }
}

void assign_probes(const std::vector<Host>& hosts, const AddressAllocator& allocate_address, HostPlan& plan) {
  std::vector<SocketAddress> addresses;
  for (const std::size_t host : select_hosts(hosts, &Host::has_servers)) {
    (host == plan.host_index ? plan.echo_address.emplace() : addresses.emplace_back()) =
        allocate_address(host);
  }
  if (addresses.empty()) addresses.push_back(plan.echo_address.value());
  const std::size_t count = std::min(kMaxProbedHostCount, addresses.size());
  for (std::size_t index = 0; index < count; ++index)
    plan.probed_addresses.push_back(
        addresses[(plan.host_index + index * addresses.size() / count) % addresses.size()]);
}

void assign_controllers(const Scenario& scenario, const std::vector<Host>& hosts,
                        const AddressAllocator& allocate_address, HostPlan& plan) {
  const std::vector<std::size_t> server_hosts = select_hosts(hosts, &Host::has_servers);
  for (std::size_t index = 0; index < scenario.controller_count; ++index) {
    const std::size_t host =
        server_hosts[index % std::min<std::size_t>(server_hosts.size(), scenario.get_node_count())];
    ClusterNode& controller =
        plan.controllers.emplace_back(make_cluster_controller(index, allocate_address(host)));
    if (scenario.controller_count > 1)
      controller.peer_address = allocate_address(host);  // For its etcd member.
    if (scenario.has_controller_cut()) controller.control_address = allocate_address(host);  // The proxy's.
    if (host == plan.host_index) plan.local_controllers.push_back(index);
  }
}

void assign_edges(const Scenario& scenario, const std::vector<Host>& hosts,
                  const AddressAllocator& allocate_address, HostPlan& plan) {
  const std::vector<std::size_t> server_hosts = select_hosts(hosts, &Host::has_servers);
  plan.local_services = plan.local_controllers;
  for (std::size_t index = 0; index < scenario.edge_count; ++index) {
    // From the last host on, which has the fewest nodes.
    const std::size_t host = server_hosts[server_hosts.size() - 1 - index % server_hosts.size()];
    const std::size_t service = scenario.controller_count + index;
    const std::string address = to_string(allocate_address(host));
    ClusterEdge edge{.name = scenario.get_service_name(service),
                     .address = address,
                     .metrics_address = to_string(allocate_address(host)),
                     .udp_address = address};
    for (const scenario::TerminalClass& terminals : scenario.classes) {
      if (terminals.uses_edge)
        edge.failover_timeout = std::min(edge.failover_timeout, *terminals.failover_timeout);
    }
    plan.edges.push_back(std::move(edge));
    if (host == plan.host_index) plan.local_services.push_back(service);
  }
}

// The proxies and terminals represent the network and other machines, which busy nodes would not slow. Many
// nodes together therefore get the scheduling weight of one process per core.
int compute_node_nice_increment(std::size_t node_count, std::size_t core_count) {
  constexpr double kWeightRatioPerNiceLevel = 1.25;  // sched(7).
  if (node_count <= 2 * core_count) return 0;
  const double nodes_per_core = static_cast<double>(node_count) / static_cast<double>(core_count);
  return static_cast<int>(std::log(nodes_per_core) / std::log(kWeightRatioPerNiceLevel));
}

// Whether the proxies alone, or the proxies and terminals in a drain, could use every core of a host that
// also has the nodes.
bool is_saturated(const Scenario& scenario, const Host& host, const HostPlan& plan) {
  return plan.host_count == 1 && (needs_terminal_proxy(scenario) || needs_server_proxy(scenario)) &&
         round_up(std::max(estimate_proxy_process_count(scenario), estimate_drain_process_count(scenario))) >
             host.core_count;
}

// The proxies and terminals use about this share of the CPU time in scenarios/wide_drain.toml.
std::size_t get_max_shard_core_count(const Host& host) { return round_up(host.core_count / 3.0); }

bool needs_core_partition(const Host& host, const HostPlan& plan) {
  return host.core_count > 1 && plan.local_nodes.size() > kMaxUnpinnedNodesPerCore * host.core_count;
}

CorePartition partition_cores(const Host& host, const HostPlan& plan) {
  const std::size_t shard_core_count = std::min(
      std::max(plan.proxy_shards.size(), plan.terminal_shards.size()), get_max_shard_core_count(host));
  return {shard_core_count, host.core_count - shard_core_count};
}

// On a saturated host, proxies and terminals together have one process per core, so they rarely wait for
// each other.
std::size_t get_max_shard_count(const Scenario& scenario, const Host& host, const HostPlan& plan) {
  if (needs_core_partition(host, plan)) return get_max_shard_core_count(host);
  return is_saturated(scenario, host, plan) ? std::max<std::size_t>(host.core_count / 2, 1) : host.core_count;
}

void assign_proxies(const Scenario& scenario, const Host& host, HostPlan& plan) {
  if (!needs_terminal_proxy(scenario) && !needs_server_proxy(scenario)) return;
  const std::size_t node_count = plan.local_nodes.size();
  const double share = static_cast<double>(node_count) / scenario.get_node_count();
  plan.proxy_shards.resize(std::min({round_up(estimate_proxy_process_count(scenario) * share),
                                     get_max_shard_count(scenario, host, plan), node_count}));
  for (std::size_t index = 0; index < node_count; ++index) {
    plan.proxy_shards[index % plan.proxy_shards.size()].push_back(plan.local_nodes[index]);
  }
}

void assign_terminals(const Scenario& scenario, const std::vector<Host>& hosts, HostPlan& plan) {
  const std::vector<std::size_t> terminal_hosts = select_hosts(hosts, &Host::has_terminals);
  const auto host_count = static_cast<double>(terminal_hosts.size());
  const std::size_t min_count =
      round_up(scenario.get_terminal_count() / kMaxTerminalsPerProcess / host_count);
  const std::size_t estimated_count = round_up(estimate_terminal_process_count(scenario) / host_count);
  for (const std::size_t host : terminal_hosts) {
    const std::size_t count =
        std::max(min_count, std::min(estimated_count, get_max_shard_count(scenario, hosts[host], plan)));
    const std::size_t end =
        std::min<std::size_t>(plan.terminal_shard_count + count, scenario.get_terminal_count());
    for (; plan.terminal_shard_count < end; ++plan.terminal_shard_count) {
      if (host == plan.host_index) plan.terminal_shards.push_back(plan.terminal_shard_count);
    }
  }
}

}  // namespace

AddressAllocator make_consecutive_allocator(std::vector<Host> hosts) {
  return [hosts = std::move(hosts), allocated = std::set<SocketAddress>{}](std::size_t host_index) mutable {
    Host& host = hosts[host_index];
    const SocketAddress address = host.first_address;
    if (address.port == 0)
      throw_invalid_input("host {:?} needs ports above 65535; lower its first_port", host.name);
    if (!allocated.insert(address).second) {
      throw_invalid_input("two hosts would use {}; give them separate addresses or port ranges",
                          to_string(address));
    }
    ++host.first_address.port;
    return address;
  };
}

HostPlan plan_host(const Scenario& scenario, const std::vector<Host>& hosts, std::size_t host_index,
                   const AddressAllocator& allocate_address) {
  HostPlan plan{.host_index = host_index, .host_count = hosts.size(), .host_name = hosts[host_index].name};
  assign_nodes(scenario, hosts, allocate_address, plan);
  assign_probes(hosts, allocate_address, plan);
  assign_controllers(scenario, hosts, allocate_address, plan);
  assign_edges(scenario, hosts, allocate_address, plan);
  plan.node_nice_increment =
      compute_node_nice_increment(plan.local_nodes.size(), hosts[host_index].core_count);
  assign_proxies(scenario, hosts[host_index], plan);
  assign_terminals(scenario, hosts, plan);
  if (needs_core_partition(hosts[host_index], plan))
    plan.core_partition = partition_cores(hosts[host_index], plan);
  if (plan.core_partition || !is_saturated(scenario, hosts[host_index], plan)) return plan;
  // With a third of the weight, the queues form in the nodes, which can report and prioritize them.
  plan.node_nice_increment += 5;
  plan.has_core_per_shard =
      plan.proxy_shards.size() + plan.terminal_shards.size() <= hosts[host_index].core_count;
  return plan;
}

}  // namespace hst::runner
