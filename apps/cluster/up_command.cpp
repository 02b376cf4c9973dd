#include "apps/cluster/up_command.h"

#include <algorithm>
#include <cstdio>
#include <list>

#include "apps/cluster/cluster_options.h"
#include "hst/cluster_controller.h"
#include "hst/cluster_credentials.h"
#include "support/child_process.h"
#include "support/errors.h"
#include "support/logging.h"
#include "support/port_reservation.h"
#include "support/signal_watcher.h"
#include "support/units.h"

namespace hst {
namespace {

constexpr Duration kReadinessPollInterval = std::chrono::milliseconds{10};
constexpr Duration kLogGroupsTimeout = std::chrono::seconds{10};
constexpr Duration kStopTimeout = std::chrono::seconds{3};

struct UpOptions {
  ClusterOptions cluster;
  double loss = 0;
  Duration rtt{};

  bool needs_proxy() const { return loss > 0 || rtt > Duration::zero(); }
};

// The child processes of a local cluster. Destruction stops them.
class ClusterProcesses {
 public:
  explicit ClusterProcesses(std::filesystem::path cluster_path) : cluster_path_(std::move(cluster_path)) {}

  // SIGINT, because SIGTERM would make the nodes try to drain into each other.
  ~ClusterProcesses() {
    for (Child& child : children_) {
      child.process.send_signal(SIGINT);
      child.process.send_signal(SIGCONT);
    }
    const TimePoint deadline = read_clock() + kStopTimeout;
    for (Child& child : children_) child.process.wait_for_exit(deadline - read_clock());
  }

  void start_process(const std::string& name, std::vector<std::string> arguments) {
    const std::filesystem::path output_path = cluster_path_.parent_path() / "stdout" / name;
    std::filesystem::create_directories(output_path.parent_path());
    std::filesystem::remove(output_path);
    arguments.insert(arguments.end(), {"--cluster", cluster_path_});
    children_.emplace_back(name,
                           ProcessOptions{.arguments = std::move(arguments), .output_path = output_path});
  }

  // Throws Error if a process has exited.
  bool poll_readiness() {
    for (Child& child : children_) {
      if (const auto exit_status = child.process.poll_exit()) {
        throw Error(*exit_status == kExitInvalidInput ? ErrorKind::kInvalidArgument : ErrorKind::kSystem,
                    fmt::format("{} exited with status {} during startup", child.name, *exit_status));
      }
      child.is_ready = child.is_ready || read_file(child.output_path).starts_with("ready");
    }
    return std::ranges::all_of(children_, &Child::is_ready);
  }

  void collect_exits() {
    children_.remove_if([](Child& child) {
      const auto exit_status = child.process.poll_exit();
      if (exit_status)
        log_warning("process exited and is not restarted", {{"name", child.name}, {"status", *exit_status}});
      return exit_status.has_value();
    });
  }

 private:
  struct Child {
    Child(std::string child_name, const ProcessOptions& options)
        : name(std::move(child_name)), output_path(options.output_path), process(options) {}

    std::string name;
    std::filesystem::path output_path;
    ChildProcess process;
    bool is_ready = false;
  };

  std::filesystem::path cluster_path_;
  std::list<Child> children_;
};

bool has_proxy_addresses(const ClusterConfig& cluster) {
  return std::ranges::all_of(cluster.nodes, [](const ClusterNode& node) {
    return node.public_address != node.control_address && node.peer_address != node.control_address;
  });
}

ClusterConfig prepare_cluster(const UpOptions& options, PortReservation& ports) {
  if (options.loss < 0 || options.loss >= 1) {
    throw_invalid_input("--loss must be a fraction from 0 to below 1, such as 0.3; found {}", options.loss);
  }
  const auto make_node = [&](NodeRole role, std::size_t index) {
    ClusterNode node = make_node_with_metrics(role, index, ports.reserve_address());
    if (options.needs_proxy()) {
      node.public_address = ports.reserve_address();
      node.peer_address = ports.reserve_address();
    }
    return node;
  };
  ClusterConfig cluster = options.cluster.load_or_create_cluster(make_node, ports);
  if (options.needs_proxy() && !has_proxy_addresses(cluster)) {
    throw_invalid_input(
        "--loss and --rtt need a public_address and a peer_address for the proxy in each node of {}; "
        "add them or use another --directory",
        cluster.path.string());
  }
  initialize_cluster(cluster, kDefaultCertificateValidity);
  return cluster;
}

// A node that started before the others is ready before it has its log group.
bool are_log_groups_complete(EventLoop& loop, ClusterController& controller) {
  std::optional<OperationResult> statuses;
  controller.send_request(controller.get_node_names(), StatusRequest{},
                          [&](const OperationResult& result) { statuses = result; });
  while (!statuses) loop.run_once(kNever);
  return statuses->failures.empty() && std::ranges::all_of(statuses->replies, [](const auto& reply) {
           return has_complete_log_group(std::get<NodeStatus>(reply.second));
         });
}

// On one machine there is one cluster file, so a node that it omits is meant to be removed.
void publish_nodes(EventLoop& loop, ClusterController& controller, const ClusterConfig& cluster) {
  std::optional<std::string> error;
  controller.publish_nodes(cluster.nodes, controller.get_node_names(),
                           [&](const DirectoryResult& result) { error = result.error; });
  while (!error) loop.run_once(kNever);
  if (!error->empty()) throw Error(ErrorKind::kSystem, "cannot publish the nodes: " + *error);
  controller.read_directory();
}

void wait_for_cluster(EventLoop& loop, const ClusterConfig& cluster, ClusterProcesses& processes,
                      const bool& is_stopping) {
  ClusterController controller{loop, cluster};
  for (std::string problem; !(problem = controller.read_directory()).empty(); processes.poll_readiness()) {
    if (is_stopping) return;
    log_warning("waiting for the controller", {{"reason", problem}});
  }
  publish_nodes(loop, controller, cluster);
  const TimePoint deadline = read_clock() + kLogGroupsTimeout;
  while (!is_stopping && !are_log_groups_complete(loop, controller)) {
    processes.poll_readiness();
    if (read_clock() >= deadline) {
      log_warning("a log group is incomplete; see hst ctl status");
      break;
    }
    loop.run_once(read_clock() + kReadinessPollInterval);
  }
  controller.close_connections();
}

// A cluster whose operator has issued only the nodes' certificates runs without its edges.
bool has_edge_credentials(const ClusterConfig& cluster, const ClusterEdge& edge) try {
  load_edge_credentials(cluster, edge.name);
  return true;
} catch (const Error& error) {
  log_warning("an edge is not started", {{"name", edge.name}, {"reason", error.what()}});
  return false;
}

int run_up(const UpOptions& options) {
  set_log_source("up");
  PortReservation ports;
  const ClusterConfig cluster = prepare_cluster(options, ports);

  EventLoop loop;
  bool is_stopping = false;
  const SignalWatcher signals{
      loop, {SIGINT, SIGTERM, SIGCHLD}, [&](int signal) { is_stopping |= signal != SIGCHLD; }};
  ClusterProcesses processes{cluster.path};
  if (has_proxy_addresses(cluster)) {
    processes.start_process("proxy", {get_program_path(), "proxy", "--loss", fmt::format("{}", options.loss),
                                      "--rtt", format_duration(options.rtt)});
  }
  for (const ClusterNode& controller : cluster.controllers)
    processes.start_process(controller.name, {get_program_path(), "controller", "--name", controller.name});
  for (const ClusterNode& node : cluster.nodes) {
    if (cluster.settings.program.empty()) {
      processes.start_process(node.name, {get_program_path(), "node", "--name", node.name});
    } else {
      processes.start_process(node.name, {cluster.settings.program, "--name", node.name});
    }
  }
  for (const ClusterEdge& edge : cluster.edges) {
    if (has_edge_credentials(cluster, edge))
      processes.start_process(edge.name, {get_program_path(), "edge", "--name", edge.name});
  }

  while (!processes.poll_readiness()) {
    loop.run_once(read_clock() + kReadinessPollInterval);
    if (is_stopping) return kExitSuccess;
  }
  wait_for_cluster(loop, cluster, processes, is_stopping);
  fmt::print("ready\n");
  std::fflush(stdout);
  while (!is_stopping) {
    loop.run_once(kNever);
    processes.collect_exits();
  }
  return kExitSuccess;
}

}  // namespace

Command make_up_command() {
  const auto options = std::make_shared<UpOptions>();
  return {.name = "up",
          .summary = "Run a local cluster in the foreground",
          .details =
              "Creates cluster.toml and the credentials if they are absent, and prints \"ready\" when every "
              "node\n"
              "serves. Ctrl-C stops the cluster. Restart a killed node with \"hst node\".\n\n"
              "Example:\n  hst up --directory /tmp/venue --application echo --loss 0.3 --rtt 30ms",
          .options = options->cluster.bind_options(
              {{"--loss", &options->loss, "Fraction of packets to drop in each direction of every link"},
               {"--rtt", &options->rtt, "Round-trip time of terminal links"}}),
          .run = [options] { return run_up(*options); }};
}

}  // namespace hst
