// What a host's runner measures about the machine itself. docs/reference/report.md defines each value.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace hst::report {

// The first three are of the main thread, which runs the event loop.
struct ProcessTimes {
  std::uint64_t user_ms = 0;
  std::uint64_t system_ms = 0;
  std::uint64_t core_wait_ms = 0;  // Runnable, but not running.
  std::uint64_t other_threads_ms = 0;

  std::uint64_t get_cpu_ms() const { return user_ms + system_ms + other_threads_ms; }
  void merge(const ProcessTimes& other);
};

// Summed over the cores in the runner's CPU affinity.
struct CoreTimes {
  std::uint64_t busy_ms = 0;
  std::uint64_t steal_ms = 0;  // The hypervisor ran other machines.
  std::uint64_t idle_ms = 0;

  std::uint64_t get_total_ms() const { return busy_ms + steal_ms + idle_ms; }
  void merge(const CoreTimes& other);
};

// Operations that do not involve HST, each in the sample in which it ended.
struct ControlResults {
  std::vector<std::uint32_t> round_trips_us;
  std::uint64_t lost_probe_count = 0;
  std::vector<std::uint32_t> syncs_us;
};

// The increase of each counter in one interval.
struct HostSample {
  std::int64_t end_unix_ms = 0;
  std::int64_t duration_ms = 0;
  CoreTimes cores;
  std::map<std::string, ProcessTimes> processes;  // By node name, "proxy-INDEX" or "terminals-INDEX".
  ControlResults controls;
};

void to_json(nlohmann::json& row, const HostSample& sample);
void from_json(const nlohmann::json& row, HostSample& sample);

}  // namespace hst::report
