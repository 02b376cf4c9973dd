#include "loadtest/report/host_sample.h"

#include <nlohmann/json.hpp>

namespace hst::report {

void ProcessTimes::merge(const ProcessTimes& other) {
  user_ms += other.user_ms;
  system_ms += other.system_ms;
  core_wait_ms += other.core_wait_ms;
  other_threads_ms += other.other_threads_ms;
}

void CoreTimes::merge(const CoreTimes& other) {
  busy_ms += other.busy_ms;
  steal_ms += other.steal_ms;
  idle_ms += other.idle_ms;
}

// Rows have no keys, because a run has hundreds of thousands of them.
static void to_json(nlohmann::json& row, const ProcessTimes& times) {
  row = {times.user_ms, times.system_ms, times.core_wait_ms, times.other_threads_ms};
}

static void from_json(const nlohmann::json& row, ProcessTimes& times) {
  times = {row.at(0), row.at(1), row.at(2), row.at(3)};
}

void to_json(nlohmann::json& row, const HostSample& sample) {
  row = {sample.end_unix_ms,
         sample.duration_ms,
         sample.cores.busy_ms,
         sample.cores.steal_ms,
         sample.cores.idle_ms,
         sample.processes,
         sample.controls.round_trips_us,
         sample.controls.lost_probe_count,
         sample.controls.syncs_us};
}

void from_json(const nlohmann::json& row, HostSample& sample) {
  sample = {
      row.at(0), row.at(1), {row.at(2), row.at(3), row.at(4)}, row.at(5), {row.at(6), row.at(7), row.at(8)}};
}

}  // namespace hst::report
