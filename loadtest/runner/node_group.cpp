#include "loadtest/runner/node_group.h"

#include <algorithm>
#include <csignal>

#include "support/cpu_time.h"

namespace hst::runner {

// A request to a paused node takes effect when the node continues, so only the liveness timeout ends it.
NodeGroup::NodeGroup(const RunContext& context)
    : context_(context),
      controller_(context.loop, context.data.get_cluster(),
                  context.data.get_cluster().settings.endpoint.liveness_timeout) {
  for (const NodeIndex index : context.config.plan.local_nodes) {
    nodes_[index].name = context.config.scenario.get_node_name(index);
  }
}

// Each process's destructor waits for its exit, which the remaining nodes would slow with their recovery.
NodeGroup::~NodeGroup() {
  for (auto& [index, node] : nodes_) {
    if (node.process) node.process->send_signal(SIGKILL);
  }
}

SupervisedProcess::Options NodeGroup::make_options(const ClusterConfig& cluster, NodeIndex index) const {
  const ClusterNode& node = cluster.nodes[index];
  const std::filesystem::path retention_directory = context_.data.get_retention_directory(node.log_directory);
  std::filesystem::create_directories(retention_directory.parent_path());
  const std::string process_name = node.log_directory.filename();
  SupervisedProcess::Options options{.name = process_name,
                                     .arguments = {"--cluster", cluster.path, "--name", node.name,
                                                   "--log-archive-directory", retention_directory},
                                     .log_path = context_.data.get_process_log(process_name),
                                     .line_callback = [](const std::string&) {},
                                     .nice_increment = context_.config.plan.node_nice_increment};
  if (context_.config.scenario.program.empty()) {
    options.arguments.insert(
        options.arguments.begin(),
        {"scenario-node", "--results-file", context_.data.get_node_results_file(node.name), "--book-count",
         std::to_string(context_.config.scenario.book_count)});
  } else {
    options.program = context_.config.scenario.program;
  }
  return options;
}

void NodeGroup::start_node(NodeIndex index, Callback ready_callback) {
  Node& node = nodes_.at(index);
  SupervisedProcess::Options options = make_options(context_.data.get_cluster(), index);
  options.line_callback = [ready_callback = std::move(ready_callback)](const std::string& line) {
    if (line == "ready") ready_callback();
  };
  options.exit_callback = [this, &node](int exit_status) { handle_exit(node, exit_status); };
  if (context_.config.scenario.is_traced)
    options.arguments.insert(options.arguments.end(),
                             {"--trace-file", context_.data.get_trace_file(node.name)});
  node.process = std::make_unique<SupervisedProcess>(context_.loop, std::move(options));
  context_.sampler.watch_process(node.name, node.process->get_pid());
  if (const auto& partition = context_.config.plan.core_partition)
    node.process->pin_to_cores(partition->shard_core_count, partition->node_core_count);
}

void NodeGroup::start_clone(NodeIndex index) {
  Node& node = nodes_.at(index);
  SupervisedProcess::Options options = make_options(context_.data.get_clone_cluster(), index);
  options.exit_callback = [this, &node](int exit_status) {
    context_.report_error(node.clone->describe_exit(exit_status));
  };
  node.clone = std::make_unique<SupervisedProcess>(context_.loop, std::move(options));
}

void NodeGroup::stop_node(NodeIndex index, int signal, Callback exit_callback) {
  Node& node = nodes_.at(index);
  if (!node.process) return exit_callback();
  node.has_injected_fault = true;
  node.exit_callback = std::move(exit_callback);
  // A node that is still starting has no signal handler yet, and nothing to flush.
  node.process->send_signal(node.process->is_ready() ? signal : SIGKILL);
  node.process->send_signal(SIGCONT);
}

void NodeGroup::pause_node(NodeIndex index, Duration duration) {
  Node& node = nodes_.at(index);
  const TimePoint resume_time = read_clock() + duration;
  if (!node.process || resume_time <= node.resume_time) return;
  node.has_injected_fault = true;
  node.resume_time = resume_time;
  node.process->send_signal(SIGSTOP);
  context_.loop.add_timer(resume_time, [&node, resume_time] {
    if (node.resume_time == resume_time) node.process->send_signal(SIGCONT);
  });
}

void NodeGroup::set_throttled(NodeIndex index, bool is_throttled) {
  Node& node = nodes_.at(index);
  if (!node.process || node.exit_callback || is_paused(index)) {
    node.is_throttled = false;
  } else if (std::exchange(node.is_throttled, is_throttled) != is_throttled) {
    node.process->send_signal(is_throttled ? SIGSTOP : SIGCONT);
  }
}

Duration NodeGroup::read_cpu_time(NodeIndex index) const {
  const Node& node = nodes_.at(index);
  return node.process ? read_process_cpu_time(node.process->get_pid()).value_or(Duration{}) : Duration{};
}

void NodeGroup::handle_exit(Node& node, int exit_status) {
  constexpr int kKilledStatus = 128 + SIGKILL;
  // It warns against the node's removal, but a scenario stops a drained node only to restart it.
  constexpr std::string_view kUnsafeRemovalError = "is drained, but a log has no quorum without it";
  const Callback exit_callback = std::exchange(node.exit_callback, {});
  if (!exit_callback || (exit_status != 0 && exit_status != kKilledStatus)) {
    const std::string error = node.process->describe_exit(exit_status);
    if (!exit_callback || error.find(kUnsafeRemovalError) == std::string::npos) context_.report_error(error);
  }
  node.process.reset();
  node.resume_time = {};
  node.connection_count = node.under_replicated_count = 0;
  controller_.disconnect_node(node.name);
  if (exit_callback) exit_callback();
}

void NodeGroup::poll_connection_counts(
    const std::function<void(const std::string&, std::uint64_t)>& callback) {
  ClusterController& controller = get_controller();
  for (auto& entry : nodes_) {
    Node& node = entry.second;
    if (std::exchange(node.is_status_pending, true)) continue;
    controller.send_request({node.name}, StatusRequest{}, [&node, callback](const OperationResult& result) {
      node.is_status_pending = false;
      if (node.process && !result.replies.empty()) {
        const auto& status = std::get<NodeStatus>(result.replies.at(node.name));
        node.connection_count = status.connection_count;
        node.under_replicated_count = status.replication.under_replicated_logs.size();
        node.has_formed_log_group |= has_complete_log_group(status);
      }
      callback(node.name, node.connection_count);
    });
  }
}

bool NodeGroup::is_paused(NodeIndex index) const {
  return nodes_.at(index).resume_time > context_.loop.get_time();
}

std::uint64_t NodeGroup::sum_connection_counts() const {
  std::uint64_t sum = 0;
  for (const auto& [index, node] : nodes_) sum += node.connection_count;
  return sum;
}

std::uint64_t NodeGroup::sum_under_replicated_counts() const {
  std::uint64_t sum = 0;
  for (const auto& [index, node] : nodes_) sum += node.under_replicated_count;
  return sum;
}

std::size_t NodeGroup::get_ready_count() const {
  return std::ranges::count_if(
      nodes_, [](const auto& entry) { return entry.second.process && entry.second.process->is_ready(); });
}

bool NodeGroup::have_formed_log_groups() const {
  return std::ranges::all_of(nodes_, [](const auto& entry) { return entry.second.has_formed_log_group; });
}

bool NodeGroup::have_all_exited() const {
  return std::ranges::all_of(nodes_, [](const auto& entry) { return !entry.second.process; });
}

ClusterController& NodeGroup::get_controller() {
  ClusterController::NodeNames names;
  ClusterController::NodeNames paused_names;
  for (const auto& [index, node] : nodes_) {
    if (node.process) names.push_back(node.name);
    if (is_paused(index)) paused_names.push_back(node.name);
  }
  controller_.restrict_to_nodes(names);
  controller_.set_paused_nodes(paused_names);
  return controller_;
}

}  // namespace hst::runner
