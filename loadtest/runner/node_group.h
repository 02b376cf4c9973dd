#pragma once

#include <map>

#include "hst/cluster_controller.h"
#include "loadtest/runner/run_context.h"
#include "loadtest/runner/supervised_process.h"

namespace hst::runner {

// The node processes of one host, and the control connections to them. Every NodeIndex must be local.
class NodeGroup {
 public:
  using Callback = std::function<void()>;

  explicit NodeGroup(const RunContext& context);
  ~NodeGroup();

  // Requires that the node is not running.
  void start_node(NodeIndex index, Callback ready_callback = [] {});
  // Runs `exit_callback` at once if the node is not running. It replaces the callback of an earlier call.
  void stop_node(NodeIndex index, int signal, Callback exit_callback = [] {});
  void pause_node(NodeIndex index, Duration duration);
  // Stops or continues the node, unless it is paused or exiting. Unlike a pause, this excuses no failure.
  void set_throttled(NodeIndex index, bool is_throttled);
  // Requires that the node has no clone.
  void start_clone(NodeIndex index);
  // Returns when the clone has exited.
  void kill_clone(NodeIndex index) { nodes_.at(index).clone.reset(); }
  // Asks each running node for its connection count, unless its previous answer is outstanding.
  void poll_connection_counts(
      const std::function<void(const std::string& name, std::uint64_t count)>& callback);

  bool is_local(NodeIndex index) const { return nodes_.contains(index); }
  bool is_running(NodeIndex index) const { return nodes_.at(index).process != nullptr; }
  bool is_paused(NodeIndex index) const;
  // Zero unless the node is running.
  Duration read_cpu_time(NodeIndex index) const;
  // Whether the node was ever stopped or paused on purpose, so that a control request may fail.
  bool has_injected_fault(NodeIndex index) const { return nodes_.at(index).has_injected_fault; }
  std::uint64_t sum_connection_counts() const;
  std::uint64_t sum_under_replicated_counts() const;
  std::size_t get_ready_count() const;
  // Whether poll_connection_counts() has seen each node with a complete log group.
  bool have_formed_log_groups() const;
  bool have_all_exited() const;
  // A controller that contacts only this host's running nodes. Get it anew for each operation.
  ClusterController& get_controller();

 private:
  struct Node {
    std::string name;
    std::unique_ptr<SupervisedProcess> process;  // Null unless the node is running.
    std::unique_ptr<SupervisedProcess> clone;
    Callback exit_callback;  // Set while an exit is expected.
    TimePoint resume_time;
    bool is_throttled = false;
    bool has_injected_fault = false;
    bool has_formed_log_group = false;
    bool is_status_pending = false;
    std::uint64_t connection_count = 0;
    std::uint64_t under_replicated_count = 0;
  };

  SupervisedProcess::Options make_options(const ClusterConfig& cluster, NodeIndex index) const;
  void handle_exit(Node& node, int exit_status);

  const RunContext& context_;
  ClusterController controller_;
  std::map<NodeIndex, Node> nodes_;
};

}  // namespace hst::runner
