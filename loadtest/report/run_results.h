#pragma once

#include <set>

#include "loadtest/history/checker.h"
#include "loadtest/report/machine_result.h"
#include "loadtest/report/terminal_result.h"
#include "loadtest/scenario/scenario.h"

namespace hst::report {

struct HostResult {
  std::uint64_t index = 0;
  bool has_results = false;
  std::vector<std::string> node_names;
  HostActivity activity;
  std::uint64_t terminal_count = 0;
  LatencyHistogram steady_latency;  // Of its terminals' orders before the first event.
};

// The results of all machines of one run, merged and checked.
struct RunResults {
  scenario::Scenario scenario;
  MachineResult machines;  // Its errors also name the result files that are missing.
  TerminalResult terminals;
  history::CheckResult check;
  std::vector<HostResult> hosts;  // By index.
};

// Seconds since the start time.
struct TimeWindow {
  double begin_s = 0;
  double end_s = 0;
};

// From the start time to the first event.
TimeWindow get_steady_window(const scenario::Scenario& scenario);
// One of the kIntervalCount intervals of the time series.
TimeWindow get_interval_window(const scenario::Scenario& scenario, std::size_t index);
// The sum of the slices that overlap `window`.
Slice sum_slices(const scenario::Scenario& scenario, const TerminalResult& terminals, TimeWindow window);

using HostIndexes = std::set<std::uint64_t>;

// The nodes of `failed_hosts` count as crashed, and their results may be missing.
// Throws Error if the files do not belong to exactly one run.
RunResults load_run_results(const std::vector<std::filesystem::path>& result_directories,
                            const HostIndexes& failed_hosts);

}  // namespace hst::report
