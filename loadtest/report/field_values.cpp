#include "loadtest/report/field_values.h"

#include <nlohmann/json.hpp>

#include "support/units.h"

namespace hst::report {

ReportFields describe_distribution(const LatencyHistogram& histogram) {
  ReportFields fields{{"count", histogram.get_count()}};
  for (const auto& [name, fraction] : {std::pair{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1.0}}) {
    const std::optional<Duration> value = histogram.get_percentile(fraction);
    fields[name] = value ? ReportFields(to_milliseconds(*value)) : ReportFields();
  }
  return fields;
}

ReportFields describe_handoffs(const HandoffTotals& handoffs, const LatencyHistogram& delay) {
  return {{"requested", handoffs.get_request_count()},
          {"committed", handoffs.committed},
          {"aborted", handoffs.aborted},
          {"refused", handoffs.refused},
          {"unresolved", handoffs.unresolved},
          {"overlapped", handoffs.overlapped},
          {"duration_ms", describe_distribution(handoffs.duration)},
          {"delay_ms", describe_distribution(delay)}};
}

ReportFields describe_controls(const Controls& controls) {
  return {{"round_trip_ms", describe_distribution(controls.round_trip_time)},
          {"lost_probes", controls.lost_probe_count},
          {"sync_ms", describe_distribution(controls.sync_duration)}};
}

ReportFields describe_cores(const HostUsage& usage) {
  if (usage.elapsed_ms == 0) return {};
  const auto to_cores = [&](std::uint64_t time_ms) {
    return static_cast<double>(time_ms) / static_cast<double>(usage.elapsed_ms);
  };
  const std::uint64_t own_ms = usage.nodes_ms + usage.proxies_ms + usage.terminals_ms;
  return {{"total", to_cores(usage.cores.get_total_ms())},
          {"nodes", to_cores(usage.nodes_ms)},
          {"proxies", to_cores(usage.proxies_ms)},
          {"terminals", to_cores(usage.terminals_ms)},
          {"other", to_cores(std::max(usage.cores.busy_ms, own_ms) - own_ms)},
          {"steal", to_cores(usage.cores.steal_ms)},
          {"idle", to_cores(usage.cores.idle_ms)}};
}

ReportFields describe_loop(const LoopUsage& usage) {
  if (usage.elapsed_ms == 0) return {};
  const ProcessTimes& times = usage.times;
  return {
      {"computing", usage.get_share(times.user_ms)},
      {"system_calls", usage.get_share(times.system_ms)},
      {"waiting_for_core", usage.get_share(times.core_wait_ms)},
      {"asleep", std::max(0.0, 1 - usage.get_share(times.user_ms + times.system_ms + times.core_wait_ms))},
      {"other_threads", usage.get_share(times.other_threads_ms)}};
}

}  // namespace hst::report
