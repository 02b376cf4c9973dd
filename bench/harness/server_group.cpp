#include "bench/harness/server_group.h"

#include <csignal>
#include <thread>

#include "bench/harness/system_usage.h"
#include "bench/transports/sockets.h"
#include "support/units.h"
#include "tests/support/test_cluster.h"

namespace hst::bench {
namespace {

using Arguments = std::vector<std::string>;

// The proxy reads only the links.
constexpr std::string_view kLinkScenario = R"(duration = "1s"
admission_count = {}
gateway_count = {}
server_link.rtt = "{}"
[[terminals]]
name = "bench"
count = 1
link.rtt = "{}"
)";

}  // namespace

ServerGroup::ServerGroup(const ServerLayout& layout, const RunOptions& options, int pinned_cpu) {
  if (layout.has_packet_relay) relay_.emplace(layout.client_rtt.value(), kServerRtt, options.seed);
  write_cluster(layout, options);
  if (layout.prepare_cluster) layout.prepare_cluster(cluster_);
  const bool is_hst = layout.implementation == Implementation::kHst;
  const std::string rtt = format_duration(layout.client_rtt.value_or(Duration::zero()));
  const std::string scenario_path = directory_.write_file(
      "links.toml", fmt::format(kLinkScenario, layout.admission_count, layout.gateway_count,
                                format_duration(kServerRtt), rtt));
  if (is_hst)
    start_process("controller", {options.hst_program, "controller", "--name", cluster_.controllers[0].name});
  const bool has_members = layout.is_log_enabled && count_log_copies(layout.implementation, cluster_) > 1;
  for (const ClusterNode& node :
       is_hst || has_members ? cluster_.nodes : cluster_.get_nodes(NodeRole::kGateway)) {
    Arguments arguments =
        is_hst ? Arguments{options.hst_program, "node", "--name", node.name}
               : Arguments{get_program_path(), "serve", node.name, to_string(layout.implementation)};
    if (node.name == layout.pinned_node || layout.are_all_nodes_pinned)
      arguments.insert(arguments.begin(), {"taskset", "-c", std::to_string(pinned_cpu)});
    start_process(node.name, arguments);
    if (!layout.client_rtt || relay_) continue;
    start_process("proxy-" + node.name, is_hst ? Arguments{options.hst_program, "proxy", "--scenario",
                                                           scenario_path, "--nodes", node.name}
                                               : Arguments{get_program_path(), "relay", node.name, rtt});
  }

  wait_until_ready();
  if (layout.veth_pair != nullptr) layout.veth_pair->enter_side(VethPair::Side::kClient);
}

void ServerGroup::wait_until_ready() {
  const TimePoint deadline = read_clock() + std::chrono::seconds{60};
  for (const auto& [name, process] : processes_) {
    while (!read_file(get_output_path(name, "stdout")).starts_with("ready")) {
      check_processes();
      check_condition(read_clock() < deadline, "a server was not ready within 60 s");
      std::this_thread::sleep_for(std::chrono::milliseconds{2});
    }
  }
}

void ServerGroup::write_cluster(const ServerLayout& layout, const RunOptions& options) {
  std::vector<ClusterNode> nodes;
  for (const auto& [role, count] : {std::pair{NodeRole::kAdmission, layout.admission_count},
                                    {NodeRole::kGateway, layout.gateway_count}}) {
    for (std::size_t index = 0; index < count; ++index) {
      SocketAddress address = ports_.reserve_address();
      if (layout.veth_pair != nullptr)
        address = VethPair::make_address(VethPair::Side::kServer, address.port);
      ClusterNode& node = nodes.emplace_back(make_cluster_node(role, index, address));
      if (node.name == layout.pinned_node) node.socket_type = layout.socket_type;
      if (layout.implementation != Implementation::kHst) node.control_address = ports_.reserve_address();
      if (relay_) PacketRelay::assign_addresses(node);
      if (!layout.client_rtt || relay_) continue;
      node.public_address = ports_.reserve_address();
      node.peer_address = ports_.reserve_address();
    }
  }
  SocketAddress controller_address = ports_.reserve_address();
  if (layout.veth_pair != nullptr)
    controller_address = VethPair::make_address(VethPair::Side::kServer, controller_address.port);
  cluster_ =
      initialize_test_cluster(directory_.get_path() / "cluster.toml", nodes,
                              fmt::format("application = {:?}\nlog = {}\nverify_order_bodies = true\n{}",
                                          layout.application, layout.is_log_enabled, options.node_settings),
                              controller_address);
}

void ServerGroup::start_process(const std::string& name, Arguments arguments) {
  commands_[name] = arguments;
  arguments.insert(arguments.end(), {"--cluster", cluster_.path});
  processes_.try_emplace(name, ProcessOptions{.arguments = arguments,
                                              .output_path = get_output_path(name, "stdout"),
                                              .error_path = get_output_path(name, "stderr")});
}

Duration ServerGroup::read_total_cpu_time() const {
  Duration cpu_time{};
  for (const ClusterNode& node : cluster_.nodes) {
    if (processes_.contains(node.name)) cpu_time += read_cpu_time(get_pid(node.name));
  }
  return cpu_time;
}

void ServerGroup::send_signal(const std::string& node_name, int signal) {
  processes_.at(node_name).send_signal(signal);
  if (signal != SIGKILL) return;
  processes_.erase(node_name);
  std::filesystem::remove_all(cluster_.get_node(node_name).log_directory);
}

void ServerGroup::recover_node(const std::string& node_name) {
  processes_.erase(node_name);
  std::filesystem::remove(get_output_path(node_name, "stdout"));
  restart_node(node_name);
  wait_until_ready();
}

void ServerGroup::check_processes() {
  for (auto& [name, process] : processes_) {
    if (const std::optional<int> status = process.poll_exit()) {
      throw std::runtime_error(fmt::format("{} exited with status {}:\n{}", name, *status,
                                           read_file(get_output_path(name, "stderr"))));
    }
  }
}

std::filesystem::path ServerGroup::get_output_path(const std::string& name,
                                                   std::string_view extension) const {
  return directory_.get_path() / fmt::format("{}.{}", name, extension);
}

}  // namespace hst::bench
