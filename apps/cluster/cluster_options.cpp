#include "apps/cluster/cluster_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "hst/cluster_credentials.h"
#include "hst/controller_store.h"
#include "support/errors.h"
#include "support/units.h"

namespace hst {
namespace {

constexpr std::uint64_t kMaxNodesPerRole = 10'000;
constexpr std::uint64_t kMaxEdgeCount = 200;
constexpr std::size_t kReplicatedControllerCount = 3;

void check_node_count(std::string_view option, std::optional<std::uint64_t> count) {
  if (count && (*count == 0 || *count > kMaxNodesPerRole)) {
    throw_invalid_input("{} must be from 1 to {}, found {}", option, kMaxNodesPerRole, *count);
  }
}

void check_options(const ClusterOptions& options) {
  if (options.directory.empty()) throw_invalid_input("--directory must not be empty");
  check_node_count("--admissions", options.admission_count);
  check_node_count("--gateways", options.gateway_count);
  if (options.edge_count > kMaxEdgeCount)
    throw_invalid_input("--edges must be at most {}, found {}", kMaxEdgeCount, *options.edge_count);
  if (!options.application.empty() && !options.program.empty())
    throw_invalid_input("--application and --program exclude each other");
  const std::string application = absl::AsciiStrToLower(options.application);
  if (!application.empty() && application != "orders" && application != "echo" && application != "counter") {
    throw_invalid_input("--application must be orders, echo or counter, found {:?}", options.application);
  }
}

// A name without a slash stays, and is searched for in PATH.
std::filesystem::path resolve_program(const std::filesystem::path& program) {
  return program.has_parent_path() ? absolute(program).lexically_normal() : program;
}

void check_agreement(const ClusterOptions& options, const ClusterConfig& cluster) {
  const auto check_option = [&](std::string_view option, const auto& requested, const auto& actual) {
    if (!requested || *requested == actual) return;
    throw_invalid_input(
        "{} differs from the existing {}; edit that file, omit the option or use another --directory", option,
        cluster.path.string());
  };
  check_option("--admissions", options.admission_count, cluster.get_nodes(NodeRole::kAdmission).size());
  check_option("--gateways", options.gateway_count, cluster.get_nodes(NodeRole::kGateway).size());
  check_option("--liveness-timeout", options.liveness_timeout, cluster.settings.endpoint.liveness_timeout);
  check_option("--replica-count", options.replica_count, cluster.settings.replica_count);
  if (!options.program.empty()) {
    check_option("--program", std::optional{resolve_program(options.program)},
                 resolve_program(cluster.settings.program));
  }
  if (!options.application.empty()) {
    const std::string name = absl::AsciiStrToLower(options.application);
    const std::optional application{name == "echo"      ? ApplicationKind::kEcho
                                    : name == "counter" ? ApplicationKind::kCounter
                                                        : ApplicationKind::kOrders};
    check_option("--application", application, cluster.settings.application);
  }
}

// Nodes with empty disks that list no earlier node cannot tell that their cluster has accounts.
void check_earlier_nodes(const ClusterConfig& cluster) {
  const std::filesystem::path directory = cluster.credentials_directory / "nodes";
  if (!is_directory(directory)) return;
  bool has_earlier_nodes = false;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (path.extension() != ".status-secret") continue;
    if (std::ranges::count(cluster.controllers, path.stem().string(), &ClusterNode::name) > 0) continue;
    if (std::ranges::count(cluster.nodes, path.stem().string(), &ClusterNode::name) > 0) return;
    has_earlier_nodes = true;
  }
  if (!has_earlier_nodes) return;
  throw_invalid_input(
      "{} lists none of the nodes in {}, so its nodes would start with empty logs and accounts; list the "
      "earlier nodes until they are drained, or delete that directory to create a new cluster",
      cluster.path.string(), directory.string());
}

bool is_on_default_host(const ClusterConfig& cluster) {
  return cluster.nodes.front().control_address.ip == parse_address("127.0.0.1:0").ip;
}

constexpr std::uint16_t kFirstUnprivilegedPort = 1024;

// Added nodes usually get the next higher ports, so the controller takes a lower one.
std::uint16_t choose_controller_port(const ClusterConfig& cluster, PortReservation& ports) {
  if (is_on_default_host(cluster)) return ports.reserve_address().port;
  std::set<std::uint16_t> used_ports;
  for (const ClusterNode& node : cluster.nodes) {
    for (const SocketAddress& address :
         {node.control_address, node.listen_address, node.public_address, node.peer_address}) {
      if (address.port != 0) used_ports.insert(address.port);
    }
  }
  if (used_ports.empty()) throw_invalid_input("no address in {} resolves", cluster.path.string());
  return *used_ports.begin() > kFirstUnprivilegedPort ? *used_ports.begin() - 1 : *used_ports.rbegin() + 1;
}

std::string remove_port(const std::string& address) { return address.substr(0, address.rfind(':')); }

bool is_below_cluster_file(const ClusterConfig& cluster, const ClusterNode& server) {
  return server.log_directory.is_relative() ||
         !server.log_directory.lexically_relative(cluster.path.parent_path()).native().starts_with("..");
}

// The first node of each host, for up to `max_count` hosts.
std::vector<ClusterNode> select_nodes_on_distinct_hosts(const std::vector<ClusterNode>& nodes,
                                                        std::size_t max_count) {
  std::vector<ClusterNode> selected_nodes;
  std::set<std::string> hosts;
  for (const ClusterNode& node : nodes) {
    if (hosts.size() < max_count && hosts.insert(node.format_host()).second) selected_nodes.push_back(node);
  }
  return selected_nodes;
}

// Adds one controller on the host of each of `neighbors`.
ClusterConfig add_controllers(ClusterConfig cluster, const std::vector<ClusterNode>& neighbors,
                              PortReservation& ports) {
  const std::uint16_t port = choose_controller_port(cluster, ports);
  for (const ClusterNode& neighbor : neighbors) {
    ClusterNode controller = make_cluster_controller(cluster.controllers.size(), {});
    for (const AddressKind kind : {AddressKind::kControl, AddressKind::kListen})
      controller.set_named_address(kind,
                                   {fmt::format("{}:{}", remove_port(neighbor.format_address(kind)), port)});
    // Its etcd member has the TCP port with the number of its UDP port.
    constexpr int kMetricsPortDistance = 1000;
    const int distance = kMetricsPortDistance + static_cast<int>(cluster.controllers.size());
    const int metrics_port = is_on_default_host(cluster)                 ? ports.reserve_address().port
                             : port - distance >= kFirstUnprivilegedPort ? port - distance
                                                                         : port + 2 * distance;
    controller.metrics_address = parse_address(fmt::format("127.0.0.1:{}", metrics_port));
    // The default may be read-only, as under systemd.
    if (neighbor.log_directory.filename() == neighbor.name && !is_below_cluster_file(cluster, neighbor))
      controller.log_directory = neighbor.log_directory.parent_path() / controller.name;
    cluster = add_cluster_controller(cluster.path, controller);
  }
  return cluster;
}

// Adds edges on the hosts of the nodes, in turn, until there are `count`. Their ports precede the
// controller's.
ClusterConfig add_edges(ClusterConfig cluster, std::size_t count, PortReservation& ports) {
  const std::vector<ClusterNode> neighbors = select_nodes_on_distinct_hosts(cluster.nodes, count);
  for (std::size_t index = cluster.edges.size(); index < count; ++index) {
    const std::string host =
        remove_port(neighbors[index % neighbors.size()].format_address(AddressKind::kPublic));
    const auto choose_port = [&](int distance) {
      const int port = choose_controller_port(cluster, ports);
      if (is_on_default_host(cluster)) return port;
      return port < cluster.nodes.front().control_address.port ? port - distance : port + distance;
    };
    const int distance = 2 * static_cast<int>(index) + 1;
    cluster = add_cluster_edge(cluster.path,
                               {.name = fmt::format("edge-{}", index),
                                .address = fmt::format("{}:{}", host, choose_port(distance)),
                                .metrics_address = fmt::format("127.0.0.1:{}", choose_port(distance + 1))});
  }
  return cluster;
}

}  // namespace

std::vector<CommandOption> ClusterOptions::bind_options(const std::vector<CommandOption>& other_options) {
  std::vector<CommandOption> options{
      {"--directory", &directory, "Directory of cluster.toml, the credentials and the logs",
       Presence::kRequired},
      {"--gateways", &gateway_count, "Number of gateways (default 3)"},
      {"--admissions", &admission_count, "Number of admission nodes (default 1)"},
      {"--edges", &edge_count, "Number of edges, for TLS and WebSocket (default 1 in a new cluster file)"},
      {"--application", &application, "Gateway application: orders (default) or echo"},
      {"--program", &program, "Your own node program, which calls hst::run_server()"},
      {"--replica-count", &replica_count, "Copies of each node's log (default 3)"},
      {"--liveness-timeout", &liveness_timeout, "Silence after which a connection ends (default 30s)"}};
  options.insert(options.end(), other_options.begin(), other_options.end());
  return options;
}

ClusterConfig ClusterOptions::load_or_create_cluster(const NodeFactory& make_node,
                                                     PortReservation& ports) const {
  check_options(*this);
  if (std::filesystem::exists(get_cluster_path())) {
    ClusterConfig cluster = load_cluster_file(get_cluster_path());
    check_agreement(*this, cluster);
    check_earlier_nodes(cluster);
    if (cluster.controllers.empty()) cluster = add_controllers(cluster, {cluster.nodes.front()}, ports);
    return add_edges(cluster, edge_count.value_or(0), ports);
  }
  std::vector<ClusterNode> nodes;
  for (const auto& [role, count] : {std::pair{NodeRole::kAdmission, admission_count.value_or(1)},
                                    std::pair{NodeRole::kGateway, gateway_count.value_or(3)}}) {
    for (std::size_t index = 0; index < count; ++index) nodes.push_back(make_node(role, index));
  }
  const std::string program_line =
      program.empty() ? "application = " + quote_toml(application.empty() ? "orders" : application)
                      : "program = " + quote_toml(resolve_program(program).string());
  std::string settings =
      fmt::format("{}\nliveness_timeout = \"{}\"\n", program_line,
                  format_duration(liveness_timeout.value_or(EndpointConfig{}.liveness_timeout)));
  if (replica_count) settings += fmt::format("replica_count = {}\n", *replica_count);
  std::vector<ClusterNode> neighbors = select_nodes_on_distinct_hosts(nodes, kReplicatedControllerCount);
  // Two controllers would tolerate no failure either.
  if (neighbors.size() < kReplicatedControllerCount) neighbors.resize(1);
  return add_edges(add_controllers(write_cluster_file(get_cluster_path(), nodes, settings), neighbors, ports),
                   edge_count.value_or(1), ports);
}

void initialize_cluster(const ClusterConfig& cluster, Duration certificate_validity) {
  const bool is_new_cluster = !has_credentials(cluster);
  create_missing_credentials(cluster, certificate_validity);
  // Another directory may be on another machine, or be one that only the service manager can create.
  if (is_new_cluster && is_below_cluster_file(cluster, cluster.controllers.front()))
    create_controller_store(cluster);
}

ClusterNode make_node_with_metrics(NodeRole role, std::size_t index, const SocketAddress& address) {
  ClusterNode node = make_cluster_node(role, index, address);
  // Hosts in 127.0.0.0/8 are one machine, so their equal ports would collide on 127.0.0.1.
  const bool is_ipv4_loopback = address.is_ipv4() && address.is_loopback();
  node.metrics_address =
      is_ipv4_loopback ? address : parse_address(fmt::format("127.0.0.1:{}", address.port));
  return node;
}

}  // namespace hst
