#pragma once

#include "loadtest/report/field_values.h"

namespace hst::report {

// What distinguishes a slow machine from the others.
struct MachineIndicators {
  double steal_share = 0;
  double busy_share = 0;
  double round_trip_p50_s = 0;
  double round_trip_p99_s = 0;
  double sync_p99_s = 0;
};

MachineIndicators get_indicators(const HostUsage& usage);
// Each member is the median of the machines that have samples in `window`.
MachineIndicators compute_median_indicators(const RunResults& run, TimeWindow window);
// Empty unless the machine is saturated, or much slower than the median.
std::vector<std::string> list_slow_causes(const MachineIndicators& machine, const MachineIndicators& median);

// The field "machines".
ReportFields describe_machines(const RunResults& run);

}  // namespace hst::report
