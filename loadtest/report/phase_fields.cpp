#include "loadtest/report/phase_fields.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "loadtest/report/machine_fields.h"
#include "loadtest/report/median.h"
#include "loadtest/report/phases.h"
#include "support/units.h"

namespace hst::report {
namespace {

constexpr std::size_t kMaxLastParticipantCount = 5;
constexpr double kMoreWorkFactor = 1.5;
constexpr double kSaturatedLoopShare = 0.8;

ReportFields describe_duration(double duration_s) {
  return std::isfinite(duration_s) ? ReportFields(duration_s) : ReportFields();
}

// The labels of the faults that hit `node_name` in `window`, or ended at most a second before it.
std::vector<std::string> list_faults(const RunResults& run, const std::string& node_name, TimeWindow window) {
  const auto hits_node = [&]<typename Action>(const Action& action) {
    if constexpr (requires { action.nodes; } && !std::is_same_v<Action, scenario::Drain> &&
                  !std::is_same_v<Action, scenario::Undrain>)
      return std::ranges::count(run.scenario.get_node_names(action.nodes), node_name) > 0;
    return false;
  };
  std::vector<std::string> faults;
  for (const scenario::Event& event : run.scenario.events) {
    const double end_s = to_seconds(event.at + scenario::get_duration(event.action)) + 1;
    if (to_seconds(event.at) <= window.end_s && window.begin_s <= end_s &&
        std::visit(hits_node, event.action))
      faults.push_back("fault: " + event.label);
  }
  if (std::ranges::count(run.machines.crashed_nodes, node_name) > 0)
    faults.emplace_back("its host failed during the run");
  return faults;
}

// The evidence is from the time until the participant finished.
ReportFields describe_participant(const RunResults& run, const Phase& phase, const Participant& participant) {
  const TimeWindow window{
      phase.begin_s, std::min(phase.begin_s + participant.duration_s, to_seconds(run.scenario.duration))};
  HostUsage host;
  LoopUsage loop;
  if (participant.host != nullptr) {
    host.add_host(*participant.host, window);
    loop.add_host(*participant.host, window, [&](const std::string& name) {
      return phase.kind == PhaseKind::kLogons ? is_terminals_process(name) : name == participant.name;
    });
  }
  std::vector<std::string> causes = list_faults(run, participant.name, window);
  const double median_work = compute_median(phase.participants, &Participant::work_count);
  if (static_cast<double>(participant.work_count) > kMoreWorkFactor * median_work)
    causes.push_back(fmt::format("more work (median {:.0f})", median_work));
  const double loop_share =
      loop.get_share(loop.times.user_ms + loop.times.system_ms + loop.times.core_wait_ms);
  if (loop_share >= kSaturatedLoopShare)
    causes.push_back(fmt::format("event loop {:.0f}% runnable", 100 * loop_share));
  std::ranges::move(list_slow_causes(get_indicators(host), compute_median_indicators(run, window)),
                    std::back_inserter(causes));
  return {{"name", participant.name},
          {"machine", participant.host != nullptr ? ReportFields(participant.host->index) : ReportFields()},
          {"duration_s", describe_duration(participant.duration_s)},
          {"work", participant.work_count},
          {"event_loop", describe_loop(loop)},
          {"cores", describe_cores(host)},
          {"controls", describe_controls(host.controls)},
          {"causes", causes}};
}

// The event loops are those of the admission nodes in the logons, of the sources in a move, and otherwise of
// all gateways.
ReportFields describe_time_split(const RunResults& run, const Phase& phase) {
  std::set<std::string> node_names;
  if (phase.kind == PhaseKind::kMove) {
    for (const Participant& participant : phase.participants) node_names.insert(participant.name);
  } else {
    for (scenario::NodeIndex node = 0; node < run.scenario.get_node_count(); ++node) {
      if (run.scenario.is_gateway(node) != (phase.kind == PhaseKind::kLogons))
        node_names.insert(run.scenario.get_node_name(node));
    }
  }
  const TimeWindow window = phase.get_window(0.9, run.scenario);
  LoopUsage node_loop;
  LoopUsage terminals_loop;
  HostUsage server_hosts;
  HostUsage terminal_hosts;
  for (const HostResult& host : run.hosts) {
    node_loop.add_host(host, window, [&](const std::string& name) { return node_names.contains(name); });
    terminals_loop.add_host(host, window, is_terminals_process);
    (host.node_names.empty() ? terminal_hosts : server_hosts).add_host(host, window);
  }
  return {{"node_loop", describe_loop(node_loop)},
          {"terminals_loop", describe_loop(terminals_loop)},
          {"server_cores", describe_cores(server_hosts)},
          {"terminal_cores", describe_cores(terminal_hosts)}};
}

// An order travels between the terminal and its gateway, then between that and a replica, which syncs it.
double compute_order_limit_ms(const RunResults& run, const Phase& phase, const Controls& controls) {
  const auto periods = scenario::get_link_periods(run.scenario, std::nullopt);
  return to_milliseconds(scenario::find_link(periods, from_seconds(phase.begin_s)).rtt.min) +
         1000 * (2 * get_percentile_seconds(controls.round_trip_time, 0.5) +
                 get_percentile_seconds(controls.sync_duration, 0.5));
}

ReportFields describe_phase(const RunResults& run, const Phase& phase) {
  ReportFields fields{{"name", phase.name}, {"begin_s", phase.begin_s}};
  if (phase.kind != PhaseKind::kSteady) {
    fields["counted_unit"] = phase.kind == PhaseKind::kLogons ? "machines"
                             : phase.kind == PhaseKind::kMove ? "gateways"
                                                              : "connections";
    fields["count"] = phase.durations_s.size();
    fields["unfinished_count"] =
        std::ranges::count_if(phase.durations_s, [](double time_s) { return std::isinf(time_s); });
    fields["limit_s"] = phase.limit ? ReportFields(phase.limit->duration_s) : ReportFields();
    fields["limit_formula"] = phase.limit ? phase.limit->formula : "";
    for (const auto& [name, fraction] : {std::pair{"half_s", 0.5}, {"p90_s", 0.9}, {"last_s", 1.0}})
      fields[name] = describe_duration(phase.get_duration(fraction));
  }
  const TimeWindow window = phase.get_window(1, run.scenario);
  const Slice slice = sum_slices(run.scenario, run.terminals, window);
  const Controls controls = measure_controls(run, window);
  if (phase.kind == PhaseKind::kLogons)
    fields["logon_ms"] = describe_distribution(run.terminals.get_total().logon_time);
  if (phase.kind == PhaseKind::kMove)
    fields["handoffs"] = describe_handoffs(phase.handoffs, slice.handoff_delay);
  if (phase.kind == PhaseKind::kFailover)
    fields["failover_delay_ms"] = describe_distribution(phase.failover_delay);
  fields["background_latency_ms"] = describe_distribution(slice.background_latency);
  fields["order_limit_ms"] = compute_order_limit_ms(run, phase, controls);
  fields["controls"] = describe_controls(controls);
  fields["time_split"] = describe_time_split(run, phase);
  // The participants that finished with the slowest 10%.
  const std::size_t last_count = std::min(kMaxLastParticipantCount, (phase.participants.size() + 9) / 10);
  fields["last"] = ReportFields::array();
  for (std::size_t index = 0; index < last_count; ++index)
    fields["last"].push_back(describe_participant(run, phase, phase.participants[index]));
  return fields;
}

}  // namespace

ReportFields describe_phases(const RunResults& run) {
  ReportFields phases = ReportFields::array();
  for (const Phase& phase : list_phases(run)) phases.push_back(describe_phase(run, phase));
  return phases;
}

}  // namespace hst::report
