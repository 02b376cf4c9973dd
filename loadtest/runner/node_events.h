#pragma once

#include <set>

#include "loadtest/history/handoff_trace.h"
#include "loadtest/report/machine_result.h"
#include "loadtest/runner/cpu_limiter.h"
#include "loadtest/runner/disk_faults.h"
#include "loadtest/runner/node_group.h"

namespace hst::runner {

// The lasting effect of the events before some time, for a host that joins a run in progress.
struct PastEvents {
  std::map<NodeIndex, bool> drain_marks;
  std::set<NodeIndex> killed_nodes;
};

PastEvents replay_past_events(const scenario::Scenario& scenario, Duration elapsed_time);

// Applies this host's share of the node events: the signals and control requests to its own nodes.
class NodeEvents {
 public:
  NodeEvents(const RunContext& context, NodeGroup& nodes);

  // Schedules the events from `elapsed_time` on.
  void schedule_events(TimePoint start_time, Duration elapsed_time);
  // Sets or clears the marks of the local nodes among them.
  void set_drain_marks(const std::map<NodeIndex, bool>& marks);
  // No node is started after this call.
  void cancel_restarts() { restart_event_by_node_.clear(); }
  bool has_pending_operations() const { return pending_operation_count_ > 0; }
  const std::vector<report::DrainResult>& get_drain_results() const { return drain_results_; }
  // One entry, without handoffs, for each local gateway whose drain did not complete.
  std::vector<report::GatewayMoves> list_incomplete_drains() const;
  // Call it after the nodes have exited.
  history::TraceCounts count_traces() const;

 private:
  void apply_event(std::size_t event_index);
  void apply_drain(std::size_t event_index, const scenario::Drain& drain);
  void apply_clone(std::size_t event_index, const scenario::Clone& clone);
  void apply_restart(std::size_t event_index, const scenario::Restart& restart);
  void kill_node(NodeIndex node, NodeGroup::Callback exit_callback = [] {});
  void restart_drained_node(std::size_t event_index, NodeIndex node, Duration delay);
  void finish_restart(std::size_t event_index, NodeIndex node);
  bool is_restart_pending(std::size_t event_index, NodeIndex node) const;

  // Returns a callback that reports the operation's failures and then runs `callback`.
  ClusterController::Callback track_operation(std::size_t event_index,
                                              ClusterController::Callback callback = {});
  NodeSet select_local_nodes(NodeSet nodes) const;

  const RunContext& context_;
  const scenario::Scenario& scenario_;
  NodeGroup& nodes_;
  TimePoint start_time_;
  DiskFaults disk_faults_;
  CpuLimiter cpu_limiter_;
  // The drain event whose restart_after governs a node. A later drain, kill or restart event supersedes it.
  std::map<NodeIndex, std::size_t> restart_event_by_node_;
  std::vector<report::DrainResult> drain_results_;
  std::set<std::pair<std::size_t, NodeIndex>> incomplete_drains_;  // Event index and node.
  std::map<NodeIndex, std::vector<history::NamedEventTime>> named_events_by_node_;
  std::size_t pending_operation_count_ = 0;
};

}  // namespace hst::runner
