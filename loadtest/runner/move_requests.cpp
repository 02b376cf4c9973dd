#include "loadtest/runner/move_requests.h"

#include <algorithm>
#include <numeric>

#include "loadtest/scenario_node/commands.h"

namespace hst::runner {
namespace {

using Callback = ClusterController::Callback;

NodeSet list_sources(const scenario::Scenario& scenario, const scenario::Move& move) {
  if (const auto* nodes = std::get_if<NodeSet>(&move.source)) return *nodes;
  NodeSet gateways(scenario.gateway_count);
  std::iota(gateways.begin(), gateways.end(), scenario.admission_count);
  return gateways;
}

scenario_node::MoveSelection make_selection(const scenario::Scenario& scenario, const scenario::Move& move) {
  const auto* class_index = std::get_if<scenario::ClassIndex>(&move.source);
  return {.account_prefix = class_index != nullptr ? scenario.get_account_prefix(*class_index) : "",
          .targets = scenario.get_node_names(move.targets),
          .hop_count = move.hop_count,
          .duration = move.duration};
}

void send_move_command(NodeGroup& nodes, const ClusterController::NodeNames& names,
                       const scenario_node::NodeCommand& command, const Callback& callback) {
  nodes.get_controller().send_request(
      names, ApplicationRequest{encode_command(command)}, [callback](OperationResult result) {
        for (auto& [name, reply] : result.replies)
          reply = scenario_node::decode_move_counts(std::get<ApplicationReply>(reply).text);
        callback(result);
      });
}

// A node that has not answered, such as a paused one, is assumed to have the mean count.
double estimate_connection_count(const OperationResult& statuses, std::size_t node_count) {
  double sum = 0;
  for (const auto& [name, reply] : statuses.replies)
    sum += static_cast<double>(std::get<NodeStatus>(reply).connection_count);
  return std::max(1.0, sum * static_cast<double>(node_count) /
                           std::max(1.0, static_cast<double>(statuses.replies.size())));
}

// A host's share of the rate follows its number of sources, and a node's share its number of connections.
void request_continuous_moves(const scenario::Scenario& scenario, NodeGroup& nodes,
                              const scenario::Move& move, double total_rate, const Callback& callback) {
  const NodeSet sources = list_sources(scenario, move);
  NodeSet running_sources = sources;
  std::erase_if(running_sources,
                [&](NodeIndex node) { return !nodes.is_local(node) || !nodes.is_running(node); });
  NodeSet responsive_sources = running_sources;
  std::erase_if(responsive_sources, [&](NodeIndex node) { return nodes.is_paused(node); });

  const double host_rate =
      total_rate * static_cast<double>(running_sources.size()) / static_cast<double>(sources.size());
  const scenario_node::MoveSelection selection = make_selection(scenario, move);
  const auto start_moves = [=, &scenario, &nodes](const OperationResult& statuses) {
    const scenario_node::MoveContinuously command{
        .selection = selection,
        .rate_per_session = host_rate / estimate_connection_count(statuses, running_sources.size()),
        .follows_session_count = sources.size() == scenario.gateway_count};
    send_move_command(nodes, scenario.get_node_names(running_sources), command, callback);
  };
  nodes.get_controller().send_request(scenario.get_node_names(responsive_sources),
                                      StatusRequest{.account_prefix = selection.account_prefix}, start_moves);
}

}  // namespace

void request_moves(const scenario::Scenario& scenario, NodeGroup& nodes, const scenario::Move& move,
                   const Callback& callback) {
  // Each hop is one request.
  if (move.rate)
    return request_continuous_moves(scenario, nodes, move, *move.rate / move.hop_count, callback);
  const ClusterController::NodeNames sources = scenario.get_node_names(list_sources(scenario, move));
  const scenario_node::MoveSelection selection = make_selection(scenario, move);
  const double fraction = move.fraction.value_or(1);
  if (needs_scenario_node(move))
    return send_move_command(nodes, sources, scenario_node::MoveOnce{selection, fraction}, callback);
  nodes.get_controller().move_connections(
      sources, {.policy = {.targets = selection.targets, .duration = move.duration}}, callback);
}

}  // namespace hst::runner
