// Sums of the hosts' samples that overlap a time window.
#pragma once

#include <functional>

#include "loadtest/report/run_results.h"

namespace hst::report {

struct Controls {
  LatencyHistogram round_trip_time;
  std::uint64_t lost_probe_count = 0;
  LatencyHistogram sync_duration;
};

struct HostUsage {
  std::uint64_t elapsed_ms = 0;  // Summed over the hosts.
  CoreTimes cores;
  std::uint64_t nodes_ms = 0;
  std::uint64_t proxies_ms = 0;
  std::uint64_t terminals_ms = 0;
  Controls controls;

  void add_host(const HostResult& host, TimeWindow window);
  // `time_ms` as a share of all cores' time.
  double get_core_share(std::uint64_t time_ms) const;
};

struct LoopUsage {
  using ProcessFilter = std::function<bool(const std::string& process_name)>;

  std::uint64_t elapsed_ms = 0;  // Summed over the processes.
  ProcessTimes times;

  void add_host(const HostResult& host, TimeWindow window, const ProcessFilter& is_selected);
  // `time_ms` as a share of the elapsed time.
  double get_share(std::uint64_t time_ms) const;
};

bool is_proxy_process(const std::string& process_name);
bool is_terminals_process(const std::string& process_name);

HostUsage measure_host(const HostResult& host, TimeWindow window);
// Of all hosts.
Controls measure_controls(const RunResults& run, TimeWindow window);
// In seconds. It is 0 without samples, and infinite if the percentile is.
double get_percentile_seconds(const LatencyHistogram& histogram, double fraction);

}  // namespace hst::report
