#pragma once

#include "loadtest/report/machine_result.h"
#include "loadtest/runner/data_directory.h"

namespace hst::runner {

// Starts this host's processes, applies its events, and stops the processes. Throws Error if a process fails
// to start, or on SIGINT or SIGTERM. No process outlives the call.
report::MachineResult run_host(const RunConfig& config, const DataDirectory& data);

}  // namespace hst::runner
