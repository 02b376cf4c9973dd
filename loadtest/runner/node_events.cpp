#include "loadtest/runner/node_events.h"

#include <fmt/core.h>

#include <csignal>
#include <fstream>

#include "loadtest/history/parallel.h"
#include "loadtest/runner/move_requests.h"
#include "loadtest/scenario_node/commands.h"
#include "support/units.h"

namespace hst::runner {
namespace {

// The nodes that a fault hits. A cut between nodes isolates its smaller side.
std::optional<NodeSet> find_subject_nodes(const scenario::Action& action) {
  using Result = std::optional<NodeSet>;
  const Overloaded find_nodes{[](const scenario::Kill& kill) -> Result { return kill.nodes; },
                              [](const scenario::Restart& restart) -> Result { return restart.nodes; },
                              [](const scenario::Pause& pause) -> Result { return pause.nodes; },
                              [](const scenario::Clone& clone) -> Result { return clone.nodes; },
                              [](const scenario::SlowDisk& slow_disk) -> Result { return slow_disk.nodes; },
                              [](const scenario::Cut& cut) -> Result {
                                const auto* from = std::get_if<NodeSet>(&cut.from);
                                const auto* to = std::get_if<NodeSet>(&cut.to);
                                return from != nullptr && (to == nullptr || from->size() <= to->size())
                                           ? *from
                                           : std::get<NodeSet>(cut.to);
                              },
                              [](const auto&) -> Result { return std::nullopt; }};
  return std::visit(find_nodes, action);
}

}  // namespace

PastEvents replay_past_events(const scenario::Scenario& scenario, Duration elapsed_time) {
  PastEvents past;
  const auto set_marks = [&](const NodeSet& nodes, bool is_marked) {
    for (const NodeIndex node : nodes) past.drain_marks[node] = is_marked;
  };
  const Overloaded replay_action{
      [&](const scenario::Drain& drain) { set_marks(drain.nodes, !drain.restart_after); },
      [&](const scenario::Undrain& undrain) { set_marks(undrain.nodes, false); },
      [&](const scenario::Kill& kill) { past.killed_nodes.insert(kill.nodes.begin(), kill.nodes.end()); },
      [&](const scenario::Restart& restart) {
        for (const NodeIndex node : restart.nodes) past.killed_nodes.erase(node);
      },
      [](const auto&) {}};
  for (const scenario::Event& event : scenario.events) {
    if (event.at < elapsed_time) std::visit(replay_action, event.action);
  }
  return past;
}

NodeEvents::NodeEvents(const RunContext& context, NodeGroup& nodes)
    : context_(context),
      scenario_(context.config.scenario),
      nodes_(nodes),
      disk_faults_(context.data),
      cpu_limiter_(context.loop, nodes) {}

void NodeEvents::schedule_events(TimePoint start_time, Duration elapsed_time) {
  start_time_ = start_time;
  for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
    const scenario::Event& event = scenario_.events[index];
    if (event.at < elapsed_time) continue;
    const auto* restart = std::get_if<scenario::Restart>(&event.action);
    if (restart != nullptr && restart->disk == scenario::Disk::kStale) {
      for (const NodeIndex node : select_local_nodes(restart->nodes)) {
        context_.loop.add_timer(start_time + get_snapshot_time(scenario_, index, node),
                                [this, index, node] { disk_faults_.start_snapshot(index, node); });
      }
    }
    if (const auto* limit = std::get_if<scenario::LimitCpu>(&event.action)) {
      for (const NodeIndex node : select_local_nodes(limit->nodes)) {
        context_.loop.add_timer(start_time + event.at - scenario::LimitCpu::kMeasurementPeriod,
                                [this, node] { cpu_limiter_.start_measurement(node); });
      }
    }
    context_.loop.add_timer(start_time + event.at, [this, index] { apply_event(index); });
  }
}

void NodeEvents::apply_event(std::size_t event_index) {
  const scenario::Event& event = scenario_.events[event_index];
  context_.print_progress(event.label);
  const auto send_command = [&](const NodeSet& nodes, const scenario_node::NodeCommand& command) {
    nodes_.get_controller().send_request(scenario_.get_node_names(nodes),
                                         ApplicationRequest{encode_command(command)},
                                         track_operation(event_index));
  };
  const Overloaded apply_action{
      [&](const scenario::Drain& drain) { apply_drain(event_index, drain); },
      [&](const scenario::Undrain& undrain) {
        if (context_.config.plan.local_nodes.empty()) return;
        nodes_.get_controller().undrain_nodes(
            scenario_.get_node_names(undrain.nodes),
            {.targets = scenario_.get_node_names(undrain.targets), .duration = undrain.duration},
            track_operation(event_index));
      },
      [&](const scenario::Move& move) {
        request_moves(scenario_, nodes_, move, track_operation(event_index));
      },
      [&](const scenario::Kill& kill) {
        for (const NodeIndex node : select_local_nodes(kill.nodes)) kill_node(node);
      },
      [&](const scenario::Restart& restart) { apply_restart(event_index, restart); },
      [&](const scenario::Pause& pause) {
        for (const NodeIndex node : select_local_nodes(pause.nodes)) nodes_.pause_node(node, pause.duration);
      },
      [&](const scenario::Clone& clone) { apply_clone(event_index, clone); },
      [&](const scenario::SlowDisk& slow_disk) {
        send_command(slow_disk.nodes, scenario_node::DelaySyncs{slow_disk.sync_delay, slow_disk.duration});
      },
      [&](const scenario::LimitCpu& limit) {
        for (const NodeIndex node : select_local_nodes(limit.nodes)) cpu_limiter_.start_limit(node, limit);
      },
      [&](const scenario::RefuseHandoffs& refuse) {
        send_command(refuse.nodes, scenario_node::RefuseHandoffs{refuse.duration});
      },
      [&](const scenario::PauseReader& pause) {
        const auto* nodes = std::get_if<NodeSet>(&pause.readers);
        if (nodes != nullptr) send_command(*nodes, scenario_node::PauseReader{pause.duration});
      },
      [](const auto&) { /* The proxies and the terminals apply the other events. */ }};
  std::visit(apply_action, event.action);
  if (event.name.empty()) return;
  for (const NodeIndex node : find_subject_nodes(event.action).value_or(context_.config.plan.local_nodes))
    named_events_by_node_[node].push_back({event.name, std::chrono::system_clock::now()});
}

history::TraceCounts NodeEvents::count_traces() const {
  const NodeSet& nodes = context_.config.plan.local_nodes;
  std::vector<history::TraceCounts> counts_by_node(nodes.size());
  const std::vector<history::NamedEventTime> no_events;
  history::run_parallel_tasks(nodes.size(), [&](std::size_t index) {
    const NodeIndex node = nodes[index];
    const auto events = named_events_by_node_.find(node);
    std::ifstream trace(context_.data.get_trace_file(scenario_.get_node_name(node)));
    history::count_trace(trace, scenario_.is_gateway(node),
                         events != named_events_by_node_.end() ? events->second : no_events,
                         counts_by_node[index]);
  });
  history::TraceCounts counts;
  for (const history::TraceCounts& node_counts : counts_by_node) {
    for (const auto& [field, count] : node_counts) counts[field] += count;
  }
  return counts;
}

std::vector<report::GatewayMoves> NodeEvents::list_incomplete_drains() const {
  std::vector<report::GatewayMoves> moves;
  for (const auto& [event_index, node] : incomplete_drains_)
    moves.push_back(
        {.event_index = event_index, .gateway = scenario_.get_node_name(node), .is_complete = false});
  return moves;
}

void NodeEvents::apply_drain(std::size_t event_index, const scenario::Drain& drain) {
  // This host's marks would reach the nodes before their own hosts' requests.
  if (select_local_nodes(drain.nodes).empty()) return;
  for (const NodeIndex node : drain.nodes) {
    restart_event_by_node_.erase(node);
    if (nodes_.is_local(node) && nodes_.is_running(node) && scenario_.is_gateway(node))
      incomplete_drains_.emplace(event_index, node);
    if (!drain.restart_after) continue;
    restart_event_by_node_[node] = event_index;
  }
  const auto finish_drain = [this, event_index, &drain](const OperationResult& result) {
    if (result.replies.empty() && result.failures.empty()) return;
    const MoveProgress progress = result.sum_progress();
    drain_results_.push_back({.connection_count = progress.moved_count,
                              .duration_s = to_seconds(result.move_duration),
                              .is_complete = result.failures.empty() && progress.unmoved_count == 0,
                              .log_copy_duration_s = to_seconds(result.duration - result.move_duration)});
    for (const NodeIndex node : select_local_nodes(drain.nodes)) {
      const auto reply = result.replies.find(scenario_.get_node_name(node));
      const auto* node_progress =
          reply != result.replies.end() ? std::get_if<MoveProgress>(&reply->second) : nullptr;
      if (node_progress != nullptr && node_progress->unmoved_count == 0)
        incomplete_drains_.erase({event_index, node});
      if (is_restart_pending(event_index, node))
        restart_drained_node(event_index, node, *drain.restart_after);
    }
  };
  // A host that lags must not mark a node again that its own host has restarted.
  nodes_.get_controller().drain_nodes(
      scenario_.get_node_names(drain.restart_after ? select_local_nodes(drain.nodes) : drain.nodes),
      {.targets = scenario_.get_node_names(drain.targets), .duration = drain.duration},
      track_operation(event_index, finish_drain), /*keeps_logs=*/!context_.data.is_replicated());
}

void NodeEvents::apply_clone(std::size_t event_index, const scenario::Clone& clone) {
  for (const NodeIndex node : select_local_nodes(clone.nodes)) {
    context_.loop.add_timer(
        start_time_ + scenario_.events[event_index].at + clone.duration, [this, event_index, node] {
          nodes_.kill_clone(node);
          context_.data.destroy_disk(context_.data.get_clone_cluster().nodes[node], event_index);
          --pending_operation_count_;
        });
    ++pending_operation_count_;
    nodes_.pause_node(node, clone.duration);
    disk_faults_.copy_log_to_clone(node);
    nodes_.start_clone(node);
  }
}

void NodeEvents::apply_restart(std::size_t event_index, const scenario::Restart& restart) {
  for (const NodeIndex node : select_local_nodes(restart.nodes)) {
    kill_node(node, [this, event_index, node, disk = restart.disk] {
      disk_faults_.replace_log(event_index, node, disk);
      nodes_.start_node(node);
    });
  }
}

void NodeEvents::kill_node(NodeIndex node, NodeGroup::Callback exit_callback) {
  restart_event_by_node_.erase(node);
  nodes_.stop_node(node, SIGKILL, std::move(exit_callback));
}

void NodeEvents::restart_drained_node(std::size_t event_index, NodeIndex node, Duration delay) {
  const auto start_node = [this, event_index, node] {
    if (!is_restart_pending(event_index, node)) return;
    nodes_.start_node(node, [this, event_index, node] { finish_restart(event_index, node); });
  };
  nodes_.stop_node(node, SIGTERM,
                   [this, delay, start_node] { context_.loop.add_timer(read_clock() + delay, start_node); });
}

void NodeEvents::set_drain_marks(const std::map<NodeIndex, bool>& marks) {
  DirectoryChange change;
  for (const auto& [node, is_marked] : marks) {
    if (nodes_.is_local(node)) change.drain_marks[scenario_.get_node_name(node)] = is_marked;
  }
  if (change.drain_marks.empty()) return;
  nodes_.get_controller().update_directory(change, [this](const DirectoryResult& result) {
    if (!result.error.empty()) context_.report_error("cannot change a drain mark: " + result.error);
  });
}

void NodeEvents::finish_restart(std::size_t event_index, NodeIndex node) {
  if (!is_restart_pending(event_index, node)) return;
  restart_event_by_node_.erase(node);
  const std::string name = scenario_.get_node_name(node);
  context_.print_progress(name + " restarted");
  set_drain_marks({{node, false}});
}

bool NodeEvents::is_restart_pending(std::size_t event_index, NodeIndex node) const {
  const auto entry = restart_event_by_node_.find(node);
  return entry != restart_event_by_node_.end() && entry->second == event_index;
}

ClusterController::Callback NodeEvents::track_operation(std::size_t event_index,
                                                        ClusterController::Callback callback) {
  ++pending_operation_count_;
  return [this, event_index, callback = std::move(callback)](const OperationResult& result) {
    --pending_operation_count_;
    const std::string& label = scenario_.events[event_index].label;
    if (!result.directory_error.empty()) context_.report_error(label + " failed: " + result.directory_error);
    for (const NodeIndex node : context_.config.plan.local_nodes) {
      const auto failure = result.failures.find(scenario_.get_node_name(node));
      if (failure == result.failures.end()) continue;
      const std::string message = fmt::format("{} failed on {}: {}", label, failure->first, failure->second);
      if (nodes_.has_injected_fault(node)) {
        context_.print_progress(message);
      } else {
        context_.report_error(message);
      }
    }
    if (const MoveProgress progress = result.sum_progress(); progress.selected_count > 0) {
      context_.print_progress(fmt::format("{}: moved {} of {} connections in {:.2f} s", label,
                                          progress.moved_count, progress.selected_count,
                                          to_seconds(result.duration)));
    }
    if (callback) callback(result);
  };
}

NodeSet NodeEvents::select_local_nodes(NodeSet nodes) const {
  std::erase_if(nodes, [this](NodeIndex node) { return !nodes_.is_local(node); });
  return nodes;
}

}  // namespace hst::runner
