#include "apps/ctl/rollout.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "apps/ctl/ctl_output.h"
#include "support/child_process.h"
#include "support/errors.h"

namespace hst {
namespace {

using NodeNames = BlockingClient::NodeNames;

// Returns the statuses that show a healthy cluster.
OperationResult wait_for_health(BlockingClient& client, Duration timeout) {
  OperationResult statuses;
  std::string shown_problem;
  client.wait_until_solved(timeout, [&] {
    client.require_directory();
    statuses = client.query_statuses();
    std::string problem = find_health_problem(client.get_controller().get_directory(), statuses);
    if (!problem.empty() && std::exchange(shown_problem, problem) != problem)
      fmt::print(stderr, "waiting: {}\n", problem);
    return problem;
  });
  return statuses;
}

// A connection that fails before its move, such as that of a dead terminal, is no fault of the restart.
void require_moves(const OperationResult& result, const NodeNames& nodes) {
  if (!result.directory_error.empty()) throw Error(ErrorKind::kSystem, result.directory_error);
  for (const std::string& name : nodes) {
    if (result.failures.contains(name))
      throw Error(ErrorKind::kSystem, name + ": " + result.failures.at(name));
  }
  const MoveProgress total = result.sum_progress();
  if (total.lost_count > 0)
    fmt::print(stderr, "connections that failed before they moved: {}\n", total.lost_count);
  if (total.unmoved_count == 0) return;
  throw Error(ErrorKind::kSystem,
              fmt::format("connections not moved: {}, as of {:?} because {}", total.unmoved_count,
                          total.unmoved.at(0).account, total.unmoved.at(0).reason));
}

// Restarts the nodes of one RolloutStep.
class StepRunner {
 public:
  // `statuses` show a healthy cluster.
  StepRunner(BlockingClient& client, const RolloutOptions& options, const NodeNames& nodes,
             OperationResult statuses)
      : client_(client), options_(options), nodes_(nodes), old_statuses_(std::move(statuses)) {
    client.get_controller().check_nodes(nodes);
    // An ejection could end during the restart, so a drain replaces it.
    std::ranges::copy_if(nodes, std::back_inserter(serving_nodes_), [this](const std::string& name) {
      return !get_directory().has_drain_mark(name) ||
             get_directory().has_drain_mark(make_ejection_mark(name));
    });
  }

  // Those that the step drains and undrains. The others keep the operator's marks.
  const NodeNames& get_serving_nodes() const { return serving_nodes_; }

  void drain_nodes() {
    if (serving_nodes_.empty()) return;
    require_moves(client_.run_operation([this](const BlockingClient::Callback& callback) {
      client_.get_controller().drain_nodes(serving_nodes_, options_.policy, callback, /*keeps_logs=*/true);
    }),
                  serving_nodes_);
  }

  // The values reach the command only through its environment, so no shell parses them.
  void run_commands() {
    std::list<std::pair<std::string, ChildProcess>> processes;
    for (const std::string& name : nodes_) {
      const ClusterNode& node = *get_directory().find_node(name);
      std::string host = node.format_host();
      std::erase_if(host, [](char character) { return character == '[' || character == ']'; });
      processes.emplace_back(name, ProcessOptions{{"env", "HST_NODE=" + name, "HST_HOST=" + host,
                                                   "HST_FAILURE_DOMAIN=" + node.get_failure_domain(), "sh",
                                                   "-c", "exec >&2; " + options_.command}});
    }
    // A failure interrupts no other node's restart.
    client_.wait_until_solved(options_.timeout, [&] {
      for (auto& [name, process] : processes) {
        if (!process.poll_exit()) return fmt::format("the command for {} was still running", name);
      }
      return std::string{};
    });
    for (auto& [name, process] : processes) {
      if (const int status = process.poll_exit().value_or(0); status != 0)
        throw Error(ErrorKind::kSystem,
                    fmt::format("the command for {} has exited with status {}", name, status));
    }
  }

  void wait_for_new_processes() {
    for (const std::string& name : nodes_) client_.get_controller().disconnect_node(name);
    client_.wait_until_solved(options_.timeout, [this] {
      const OperationResult statuses = client_.query_nodes(nodes_, StatusRequest{});
      for (const std::string& name : nodes_) {
        if (statuses.failures.contains(name))
          return fmt::format("{} is unreachable ({})", name, statuses.failures.at(name));
        if (get_node_status(statuses, name).start_id != get_node_status(old_statuses_, name).start_id)
          continue;
        // That process may be about to exit, and a request on its connection would wait for a timeout.
        client_.get_controller().disconnect_node(name);
        return fmt::format("{} has not restarted", name);
      }
      return std::string{};
    });
  }

  void undrain_nodes() {
    if (serving_nodes_.empty()) return;
    require_moves(client_.run_operation([this](const BlockingClient::Callback& callback) {
      client_.get_controller().undrain_nodes(serving_nodes_, options_.policy, callback);
    }),
                  serving_nodes_);
  }

 private:
  const Directory& get_directory() const { return client_.get_controller().get_directory(); }

  BlockingClient& client_;
  const RolloutOptions& options_;
  const NodeNames& nodes_;
  const OperationResult old_statuses_;
  NodeNames serving_nodes_;
};

}  // namespace

std::vector<RolloutStep> prepare_rollout(BlockingClient& client, const RolloutOptions& options) {
  if (options.max_node_count == 0) throw_invalid_input("--max-nodes must be at least 1");
  ClusterController& controller = client.get_controller();
  client.require_directory();
  controller.check_nodes(options.nodes);
  const OperationResult statuses = wait_for_health(client, options.timeout);
  const NodeNames nodes = options.nodes.empty() ? controller.get_node_names() : options.nodes;
  for (const std::string& name : nodes) {
    if (statuses.failures.contains(name))
      fmt::print(stderr, "skipping {}, which is drained and unreachable\n", name);
  }
  return plan_rollout(controller.get_directory(), statuses, nodes, options.max_node_count.value_or(SIZE_MAX));
}

void run_rollout(BlockingClient& client, const RolloutOptions& options,
                 const std::vector<RolloutStep>& steps) {
  std::size_t restarted_step_count = 0;
  NodeNames marked_nodes;
  try {
    for (const RolloutStep& step : steps) {
      StepRunner runner{client, options, step.nodes, wait_for_health(client, options.timeout)};
      fmt::print(stderr, "step {} of {}: restarting {}\n", restarted_step_count + 1, steps.size(),
                 fmt::join(step.nodes, ","));
      marked_nodes = runner.get_serving_nodes();
      runner.drain_nodes();
      // Another node may have failed during the drain.
      wait_for_health(client, options.timeout);
      runner.run_commands();
      runner.wait_for_new_processes();
      ++restarted_step_count;
      runner.undrain_nodes();
      marked_nodes.clear();
    }
    wait_for_health(client, options.timeout);
  } catch (const Error& error) {
    std::string message = fmt::format("the rollout has stopped: {}", error.what());
    if (!marked_nodes.empty())
      message += fmt::format("\nreturn its nodes to service with: undrain {}", fmt::join(marked_nodes, ","));
    NodeNames remaining_nodes;
    for (const RolloutStep& step : std::span{steps}.subspan(restarted_step_count))
      remaining_nodes.insert(remaining_nodes.end(), step.nodes.begin(), step.nodes.end());
    if (!remaining_nodes.empty())
      message += fmt::format("\ncontinue it with: rollout --nodes {}", fmt::join(remaining_nodes, ","));
    throw Error(ErrorKind::kSystem, message);
  }
}

}  // namespace hst
