#include "loadtest/runner/node_totals.h"

#include <algorithm>

#include "support/units.h"

namespace hst::runner {
namespace {

using node_results::RequestOutcome;

void add_handoff(const node_results::HandoffResult& handoff, report::HandoffTotals& totals) {
  totals.committed += handoff.outcome == RequestOutcome::kCommitted;
  totals.aborted += handoff.outcome == RequestOutcome::kAborted;
  totals.refused += handoff.outcome == RequestOutcome::kRefused;
  totals.unresolved += handoff.outcome == RequestOutcome::kUnresolved;
  totals.overlapped += handoff.is_overlapped;
  // A duration is defined only between connected, willing parties.
  if (handoff.is_confirmed) {
    totals.duration.record(Duration{handoff.duration_ns});
  } else if (!handoff.is_cancelled && handoff.outcome != RequestOutcome::kRefused) {
    totals.duration.record_infinite();
  }
}

// The cause with which `action` moves connections from `gateway`. Empty if it moves none.
std::optional<MoveCause> find_move_cause(const scenario::Action& action, scenario::NodeIndex gateway) {
  if (const auto* drain = std::get_if<scenario::Drain>(&action))
    return std::ranges::binary_search(drain->nodes, gateway) ? std::optional{MoveCause::kDrain}
                                                             : std::nullopt;
  if (const auto* move = std::get_if<scenario::Move>(&action)) {
    const auto* sources = std::get_if<scenario::NodeSet>(&move->source);
    if (sources == nullptr || std::ranges::binary_search(*sources, gateway)) return MoveCause::kRequest;
  }
  return std::holds_alternative<scenario::Undrain>(action) ? std::optional{MoveCause::kRebalance}
                                                           : std::nullopt;
}

// A handoff belongs to the latest event that moves the gateway's connections with its cause.
void add_gateway_moves(const scenario::Scenario& scenario, scenario::NodeIndex gateway,
                       const node_results::NodeResults& node, report::MachineResult& result) {
  // The runner and the node convert between their clocks separately.
  constexpr Duration kClockTolerance = std::chrono::milliseconds{10};
  const std::string name = scenario.get_node_name(gateway);
  std::map<MoveCause, std::map<Duration, std::size_t>> event_indexes;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    if (const auto cause = find_move_cause(scenario.events[index].action, gateway))
      event_indexes[*cause][scenario.events[index].at] = index;
  }
  std::map<std::size_t, report::GatewayMoves> moves_by_event;
  for (const node_results::HandoffResult& handoff : node.handoffs) {
    const Duration time{handoff.scheduled_unix_ns - result.host.start_unix_ns};
    const auto& candidates = event_indexes[handoff.cause];
    const auto next_event = candidates.upper_bound(time + kClockTolerance);
    if (next_event == candidates.begin()) continue;
    report::GatewayMoves& moves = moves_by_event[std::prev(next_event)->second];
    add_handoff(handoff, moves.handoffs);
    moves.end_s = std::max(moves.end_s, to_seconds(time + Duration{handoff.duration_ns}));
  }
  for (auto& [event_index, moves] : moves_by_event) {
    moves.event_index = event_index;
    moves.gateway = name;
    result.gateway_moves.push_back(std::move(moves));
  }
}

}  // namespace

void add_node_results(const scenario::Scenario& scenario, scenario::NodeIndex node_index,
                      const node_results::NodeResults& node, report::MachineResult& result) {
  const bool is_gateway = scenario.is_gateway(node_index);
  if (is_gateway) add_gateway_moves(scenario, node_index, node, result);
  for (const node_results::HandoffResult& handoff : node.handoffs) {
    report::ClassHandoffs& handoffs = result.handoffs[scenario::get_class_name(handoff.account)];
    add_handoff(handoff, handoff.cause == MoveCause::kAdmission ? handoffs.admission : handoffs.gateway);
  }
  if (node.counters.pending_request_count > 0) {
    report::ClassHandoffs& unclassified = result.handoffs[""];
    report::HandoffTotals& totals = is_gateway ? unclassified.gateway : unclassified.admission;
    totals.unresolved += node.counters.pending_request_count;
  }
  result.server_cpu_s += to_seconds(Duration{node.counters.cpu_ns});
  result.peak_rss_bytes = std::max(result.peak_rss_bytes, node.counters.peak_rss_bytes);
  result.stale_packets_rejected += node.counters.stale_packets_rejected;
  result.account_update_count += node.counters.account_state.current + node.counters.account_state.stale;
  result.stale_account_update_count += node.counters.account_state.stale;
  result.frames_forwarded += node.counters.frames_forwarded;
  result.wire_datagrams += node.counters.datagrams_sent;
  result.wire_bytes += node.counters.bytes_sent;
}

}  // namespace hst::runner
