#pragma once

#include <set>

#include "loadtest/history/checker.h"
#include "loadtest/report/machine_result.h"
#include "loadtest/report/terminal_result.h"
#include "loadtest/scenario/scenario.h"

namespace hst::report {

// The results of all machines of one run, merged and checked.
struct RunResults {
  scenario::Scenario scenario;
  MachineResult machines;  // Its errors also name the result files that are missing.
  TerminalResult terminals;
  history::CheckResult check;
};

using HostIndexes = std::set<std::uint64_t>;

// The nodes of `failed_hosts` count as crashed, and their results may be missing.
// Throws Error if the files do not belong to exactly one run.
RunResults load_run_results(const std::vector<std::filesystem::path>& result_directories,
                            const HostIndexes& failed_hosts);

}  // namespace hst::report
