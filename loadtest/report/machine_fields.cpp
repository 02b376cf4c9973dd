#include "loadtest/report/machine_fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "loadtest/report/median.h"
#include "support/units.h"

namespace hst::report {
namespace {

constexpr double kSaturatedShare = 0.9;
// A value is an outlier if it exceeds this multiple of the median by the margin of its unit.
constexpr double kOutlierFactor = 2;
constexpr double kShareMargin = 0.05;
constexpr double kTimeMarginSeconds = 0.005;

void add_time_outlier(std::string_view name, double time_s, double median_s,
                      std::vector<std::string>& causes) {
  if (time_s > kOutlierFactor * median_s + kTimeMarginSeconds)
    causes.push_back(fmt::format("{} {:.1f} ms (median {:.1f})", name, 1000 * time_s, 1000 * median_s));
}

std::string get_role(const HostResult& host) {
  if (host.activity.terminal_shards.empty()) return host.node_names.empty() ? "" : "servers";
  return host.node_names.empty() ? "terminals" : "both";
}

}  // namespace

MachineIndicators get_indicators(const HostUsage& usage) {
  return {.steal_share = usage.get_core_share(usage.cores.steal_ms),
          .busy_share = usage.get_core_share(usage.cores.busy_ms + usage.cores.steal_ms),
          .round_trip_p50_s = get_percentile_seconds(usage.controls.round_trip_time, 0.5),
          .round_trip_p99_s = get_percentile_seconds(usage.controls.round_trip_time, 0.99),
          .sync_p99_s = get_percentile_seconds(usage.controls.sync_duration, 0.99)};
}

MachineIndicators compute_median_indicators(const RunResults& run, TimeWindow window) {
  std::vector<MachineIndicators> machines;
  for (const HostResult& host : run.hosts) {
    if (const HostUsage usage = measure_host(host, window); usage.elapsed_ms > 0)
      machines.push_back(get_indicators(usage));
  }
  return {compute_median(machines, &MachineIndicators::steal_share),
          compute_median(machines, &MachineIndicators::busy_share),
          compute_median(machines, &MachineIndicators::round_trip_p50_s),
          compute_median(machines, &MachineIndicators::round_trip_p99_s),
          compute_median(machines, &MachineIndicators::sync_p99_s)};
}

std::vector<std::string> list_slow_causes(const MachineIndicators& machine, const MachineIndicators& median) {
  std::vector<std::string> causes;
  if (machine.steal_share > kOutlierFactor * median.steal_share + kShareMargin)
    causes.push_back(
        fmt::format("steal {:.0f}% (median {:.0f}%)", 100 * machine.steal_share, 100 * median.steal_share));
  if (machine.busy_share >= kSaturatedShare)
    causes.push_back(fmt::format("cores {:.0f}% busy", 100 * machine.busy_share));
  add_time_outlier("round trip p50", machine.round_trip_p50_s, median.round_trip_p50_s, causes);
  add_time_outlier("round trip p99", machine.round_trip_p99_s, median.round_trip_p99_s, causes);
  add_time_outlier("sync p99", machine.sync_p99_s, median.sync_p99_s, causes);
  return causes;
}

ReportFields describe_machines(const RunResults& run) {
  const TimeWindow window{0, to_seconds(run.scenario.duration)};
  const MachineIndicators median = compute_median_indicators(run, window);
  std::vector<double> order_p99s_s;
  for (const HostResult& host : run.hosts) {
    if (host.steady_latency.get_count() > 0)
      order_p99s_s.push_back(get_percentile_seconds(host.steady_latency, 0.99));
  }
  const double median_order_p99_s = compute_median(order_p99s_s, std::identity{});
  ReportFields machines = ReportFields::array();
  for (const HostResult& host : run.hosts) {
    const HostUsage usage = measure_host(host, window);
    std::vector<std::string> causes = list_slow_causes(get_indicators(usage), median);
    add_time_outlier("order p99", get_percentile_seconds(host.steady_latency, 0.99), median_order_p99_s,
                     causes);
    if (!host.has_results) causes.emplace_back("no results");
    machines.push_back({{"index", host.index},
                        {"name", host.activity.name},
                        {"role", get_role(host)},
                        {"nodes", host.node_names},
                        {"cores", describe_cores(usage)},
                        {"controls", describe_controls(usage.controls)},
                        {"steady_latency_ms", describe_distribution(host.steady_latency)},
                        {"slow_causes", causes}});
  }
  return machines;
}

}  // namespace hst::report
