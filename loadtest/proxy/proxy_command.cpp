#include "loadtest/proxy/proxy_command.h"

#include <iostream>
#include <set>
#include <thread>

#include "hst/cluster_file.h"
#include "loadtest/proxy/relay.h"
#include "loadtest/proxy/saturation_detector.h"
#include "support/errors.h"
#include "support/node_range.h"
#include "support/signal_watcher.h"
#include "support/start_watcher.h"

namespace hst {
namespace {

struct ProxyOptions {
  std::filesystem::path cluster_path;
  std::filesystem::path scenario_path;
  std::vector<std::string> node_ranges;
  std::optional<std::uint64_t> seed;
  std::optional<double> loss;
  std::optional<Duration> rtt;
  bool is_controlled = false;
};

scenario::Scenario create_scenario(const ProxyOptions& options) {
  scenario::Scenario scenario;
  if (options.scenario_path.empty()) {
    const double loss = options.loss.value_or(0);
    const Duration rtt = options.rtt.value_or(Duration::zero());
    if (!(loss >= 0 && loss <= 1)) throw_invalid_input("--loss must be a fraction from 0 to 1, not {}", loss);
    scenario.server_link.loss = loss;
    scenario.classes.emplace_back().link = {.rtt = {rtt, rtt}, .loss = loss};
  } else {
    if (options.loss || options.rtt) {
      throw_invalid_input(
          "--loss and --rtt cannot be combined with --scenario; set them in the file's links");
    }
    scenario = scenario::load_scenario(options.scenario_path);
  }
  scenario.seed = options.seed.value_or(scenario.seed);
  return scenario;
}

// A scenario's events refer to its nodes by index, so these come first, in that order.
std::vector<proxy::NodeAddresses> list_nodes(const ProxyOptions& options, const scenario::Scenario& scenario,
                                             const ClusterConfig& cluster) {
  std::set<std::string> selected_names;
  for (const std::string& name : expand_node_ranges(options.node_ranges)) {
    const bool is_controller = std::ranges::count(cluster.controllers, name, &ClusterNode::name) > 0;
    selected_names.insert(is_controller ? name : cluster.get_node(name).name);
  }

  std::vector<proxy::NodeAddresses> nodes;
  std::set<std::string> added_names;
  const auto add_node = [&](const ClusterNode& node) {
    if (!added_names.insert(node.name).second) return;
    const bool is_relayed = selected_names.empty() || selected_names.contains(node.name);
    const SocketAddress& address = node.listen_address;
    if (is_relayed && (!address.is_ipv4() || address.ip == parse_address("0.0.0.0:0").ip)) {
      throw_invalid_input(
          "{} listens on {}; behind the proxy it must listen on one IPv4 address of this machine", node.name,
          to_string(address));
    }
    if (is_relayed && node.public_address == address && node.peer_address == address) {
      throw_invalid_input("{} has no address for the proxy; give it a public or peer address other than {}",
                          node.name, to_string(address));
    }
    nodes.push_back(
        {address, node.public_address, node.peer_address, is_relayed, node.controller_link_address});
  };
  if (!options.scenario_path.empty()) {
    for (scenario::NodeIndex index = 0; index < scenario.get_node_count(); ++index) {
      add_node(cluster.get_node(scenario.get_node_name(index)));
    }
  }
  if (scenario.has_controller_cut()) {
    for (ClusterNode controller : cluster.controllers) {
      controller.public_address = controller.listen_address;
      controller.peer_address = controller.control_address;
      add_node(controller);
    }
  }
  for (const ClusterNode& node : cluster.nodes) add_node(node);
  return nodes;
}

int run_proxy(const ProxyOptions& options) {
  const scenario::Scenario scenario = create_scenario(options);
  EventLoop loop;
  const ClusterConfig cluster = load_cluster_file(options.cluster_path);
  proxy::Relay relay(loop, scenario, list_nodes(options, scenario, cluster));
  for (std::size_t index = 0; index < scenario.edge_count; ++index) {
    const scenario::NodeIndex node = scenario.get_edge_node_index(index);
    relay.add_sender_address(parse_address(cluster.get_edge(scenario.get_node_name(node)).udp_address), node);
  }
  bool is_stopped = false;
  const SignalWatcher signal_watcher(loop, {SIGINT, SIGTERM}, [&](int) { is_stopped = true; });
  std::optional<StartWatcher> start_watcher;
  if (options.is_controlled) {
    start_watcher.emplace(
        loop, [&](TimePoint start_time, std::int64_t) { relay.set_start_time(start_time); },
        [&] { is_stopped = true; });
  } else {
    relay.set_start_time(read_clock());
  }

  std::cout << "ready" << std::endl;
  proxy::SaturationDetector detector("/proc/loadavg", std::thread::hardware_concurrency());
  while (!is_stopped) {
    relay.set_batching(detector.poll_saturation(loop.get_time()));
    relay.run_once(kNever);
  }
  const proxy::RelayTotals totals = relay.get_totals();
  fmt::print("wire {} {} {} {}\n", totals.datagram_count, totals.dropped_count, totals.byte_count,
             totals.overload_drop_count);
  return kExitSuccess;
}

}  // namespace

Command make_proxy_command() {
  auto options = std::make_shared<ProxyOptions>();
  return {
      .name = "proxy",
      .summary = "Relay a cluster's datagrams with loss, delay and other faults",
      .details =
          "Listens on each node's public and peer address and relays to its listen address on this machine.\n"
          "Prints \"ready\" when listening, and \"wire DATAGRAMS DROPPED BYTES OVERLOAD_DROPS\" on exit.\n\n"
          "Example:\n  hst proxy --cluster cluster.toml --loss 0.3 --rtt 30ms",
      .options = {{"--cluster", &options->cluster_path, "Cluster file", Presence::kRequired},
                  {"--scenario", &options->scenario_path, "Scenario file whose links and events apply"},
                  {"--nodes", &options->node_ranges, "Nodes to relay, such as gateway-[0-7] (default: all)"},
                  {"--seed", &options->seed, "Random seed (default: the scenario's, or 1)"},
                  {"--loss", &options->loss, "Without a scenario: loss per direction on all links, 0 to 1"},
                  {"--rtt", &options->rtt, "Without a scenario: RTT of terminal links"},
                  {"--controlled", &options->is_controlled,
                   "Start the events at the stdin line \"start UNIX_NS\", and exit when stdin ends"}},
      .run = [options] { return run_proxy(*options); }};
}

}  // namespace hst
