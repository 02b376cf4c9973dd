#include "loadtest/report/phases.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "loadtest/report/host_usage.h"
#include "support/units.h"

namespace hst::report {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// An admission node's CPU time for one TLS handshake on a current x86-64 core.
constexpr double kHandshakeSeconds = 0.47e-3;
// A handoff or a failover takes this many round trips between the terminal and a gateway.
constexpr int kRoundTripCount = 3;
// A longer pause between the failures of one gateway's connections begins another failover.
constexpr double kMaxFailureGapSeconds = 5;
// Failovers of different gateways that begin within this time are one phase.
constexpr double kMaxFailoverSkewSeconds = 2;

const HostResult* find_host(const RunResults& run, const std::string& node_name) {
  const auto host = std::ranges::find_if(run.hosts, [&](const HostResult& candidate) {
    return std::ranges::count(candidate.node_names, node_name) > 0;
  });
  return host != run.hosts.end() ? &*host : nullptr;
}

// The time of kRoundTripCount round trips on the slowest terminal link, with the repetitions that loss
// requires.
Limit compute_exchange_limit(const RunResults& run, const Phase& phase) {
  const Controls controls = measure_controls(run, phase.get_window(1, run.scenario));
  const double control_s = get_percentile_seconds(controls.round_trip_time, 0.5);
  Limit limit;
  for (scenario::ClassIndex index = 0; index < run.scenario.classes.size(); ++index) {
    const auto periods = scenario::get_link_periods(run.scenario, index);
    const scenario::Link& link = scenario::find_link(periods, from_seconds(phase.begin_s));
    const double round_trip_s = to_seconds(link.rtt.max) + control_s;
    const double count = kRoundTripCount / std::pow(1 - link.loss, 2);
    if (!std::isfinite(count) || count * round_trip_s < limit.duration_s) continue;
    limit = {count * round_trip_s,
             fmt::format("{:.2g} client round trips of {:.3g} ms", count, 1000 * round_trip_s)};
    if (link.loss > 0) limit.formula += fmt::format(" at {:g}% loss", 100 * link.loss);
  }
  return limit;
}

void sort_participants(Phase& phase) {
  std::ranges::sort(phase.participants, std::greater{}, &Participant::duration_s);
  if (phase.kind != PhaseKind::kFailover) {
    for (const Participant& participant : phase.participants)
      phase.durations_s.push_back(participant.duration_s);
  }
  std::ranges::sort(phase.durations_s);
}

void add_logon_phase(const RunResults& run, std::vector<Phase>& phases) {
  Phase phase{.kind = PhaseKind::kLogons, .name = "logons"};
  for (const HostResult& host : run.hosts) {
    const HostActivity& activity = host.activity;
    // A host that starts again after a power loss logs on during the scenario.
    if (activity.terminal_shards.empty() || activity.logon_begin_s >= 0) continue;
    phase.begin_s = std::min(phase.begin_s, activity.logon_begin_s);
    phase.participants.push_back(
        {activity.name, &host, host.terminal_count, activity.logon_end_s - activity.logon_begin_s});
  }
  std::uint64_t logon_count = 0;
  for (const scenario::TerminalClass& terminal_class : run.scenario.classes)
    logon_count += terminal_class.connect_at ? 0 : terminal_class.count;
  if (phase.participants.empty() || logon_count == 0) return;
  sort_participants(phase);
  phase.limit = {static_cast<double>(logon_count) * kHandshakeSeconds / run.scenario.admission_count,
                 fmt::format("{} TLS handshakes of {:g} ms / {} admission nodes", logon_count,
                             1000 * kHandshakeSeconds, run.scenario.admission_count)};
  phases.push_back(std::move(phase));
}

Limit compute_move_limit(const RunResults& run, const scenario::Action& action, const Phase& phase) {
  Limit limit = compute_exchange_limit(run, phase);
  if (const auto* move = std::get_if<scenario::Move>(&action); move != nullptr && move->hop_count > 1)
    limit = {move->hop_count * limit.duration_s, fmt::format("{} hops x {}", move->hop_count, limit.formula)};
  const double schedule_s = to_seconds(scenario::get_duration(action));
  if (schedule_s == 0) return limit;
  return {schedule_s + limit.duration_s,
          fmt::format("the schedule of {:g} s + {}", schedule_s, limit.formula)};
}

void add_move_phases(const RunResults& run, std::vector<Phase>& phases) {
  std::map<std::size_t, std::map<std::string, std::vector<const GatewayMoves*>>> moves_by_event;
  for (const GatewayMoves& moves : run.machines.gateway_moves)
    moves_by_event[moves.event_index][moves.gateway].push_back(&moves);
  for (const auto& [event_index, moves_by_gateway] : moves_by_event) {
    const scenario::Event& event = run.scenario.events.at(event_index);
    Phase& phase = phases.emplace_back(Phase{PhaseKind::kMove, event.label, to_seconds(event.at)});
    for (const auto& [gateway, entries] : moves_by_gateway) {
      Participant& participant =
          phase.participants.emplace_back(Participant{gateway, find_host(run, gateway)});
      for (const GatewayMoves* moves : entries) {
        phase.handoffs.merge(moves->handoffs);
        participant.work_count += moves->handoffs.get_request_count();
        participant.duration_s =
            std::max(participant.duration_s, moves->is_complete ? moves->end_s - phase.begin_s : kInfinity);
      }
    }
    sort_participants(phase);
    phase.limit = compute_move_limit(run, event.action, phase);
  }
}

// The outages of one failure of one gateway, in the order of their begin.
using Failure = std::vector<const Outage*>;

std::vector<Failure> list_failures(const std::vector<Outage>& outages) {
  Failure sorted_outages;
  for (const Outage& outage : outages) sorted_outages.push_back(&outage);
  std::ranges::sort(sorted_outages, {}, &Outage::begin_s);
  std::vector<Failure> failures;
  std::map<std::string, std::size_t> latest_indexes;
  for (const Outage* outage : sorted_outages) {
    auto [entry, is_new] = latest_indexes.try_emplace(outage->owner);
    if (is_new || outage->begin_s > failures[entry->second].back()->begin_s + kMaxFailureGapSeconds) {
      entry->second = failures.size();
      failures.emplace_back();
    }
    failures[entry->second].push_back(outage);
  }
  return failures;
}

std::optional<Limit> compute_failover_limit(const RunResults& run, const Phase& phase) {
  std::optional<Duration> timeout;
  for (const scenario::TerminalClass& terminal_class : run.scenario.classes)
    timeout = std::max(timeout, terminal_class.failover_timeout);
  if (!timeout) return std::nullopt;
  const Limit exchange = compute_exchange_limit(run, phase);
  return Limit{to_seconds(*timeout) + exchange.duration_s,
               fmt::format("the failover_timeout of {:g} s + {}", to_seconds(*timeout), exchange.formula)};
}

Phase make_failover_phase(const RunResults& run, std::span<const Failure> failures) {
  const Outage& first = *failures.front().front();
  Phase phase{PhaseKind::kFailover, "failover " + first.owner, first.begin_s};
  if (failures.size() > 1) phase.name += fmt::format(" and {} more", failures.size() - 1);
  for (const Failure& failure : failures) {
    const std::string& owner = failure.front()->owner;
    Participant& participant =
        phase.participants.emplace_back(Participant{owner, find_host(run, owner), failure.size()});
    for (const Outage* outage : failure) {
      participant.duration_s =
          std::max(participant.duration_s, phase.durations_s.emplace_back(outage->end_s - phase.begin_s));
      if (outage->delay_s == kInfinity) {
        phase.failover_delay.record_infinite();
      } else if (outage->delay_s >= 0) {
        phase.failover_delay.record(from_seconds(outage->delay_s));
      }
    }
  }
  sort_participants(phase);
  phase.limit = compute_failover_limit(run, phase);
  return phase;
}

void add_failover_phases(const RunResults& run, std::vector<Phase>& phases) {
  const std::vector<Failure> failures = list_failures(run.terminals.outages);
  for (auto first = failures.begin(); first != failures.end();) {
    const auto end = std::find_if(first, failures.end(), [&](const Failure& failure) {
      return failure.front()->begin_s > first->front()->begin_s + kMaxFailoverSkewSeconds;
    });
    phases.push_back(make_failover_phase(run, {first, end}));
    first = end;
  }
}

}  // namespace

double Phase::get_duration(double fraction) const {
  const auto rank =
      static_cast<std::size_t>(std::ceil(fraction * static_cast<double>(durations_s.size()) - 1e-9));
  return durations_s.at(std::max<std::size_t>(rank, 1) - 1);
}

TimeWindow Phase::get_window(double fraction, const scenario::Scenario& scenario) const {
  return {begin_s, std::min(begin_s + get_duration(fraction), to_seconds(scenario.duration))};
}

std::vector<Phase> list_phases(const RunResults& run) {
  std::vector<Phase> phases;
  add_logon_phase(run, phases);
  if (const TimeWindow window = get_steady_window(run.scenario); window.end_s > 0)
    phases.push_back({.name = run.scenario.events.empty() ? "steady load" : "before the first event",
                      .durations_s = {window.end_s}});
  add_move_phases(run, phases);
  add_failover_phases(run, phases);
  std::ranges::sort(phases, {}, [](const Phase& phase) { return std::tie(phase.begin_s, phase.name); });
  return phases;
}

}  // namespace hst::report
