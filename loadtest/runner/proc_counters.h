// The kernel's cumulative CPU times, from /proc.
#pragma once

#include <optional>
#include <vector>

#include "loadtest/report/host_sample.h"

namespace hst::runner {

report::CoreTimes read_core_times(const std::vector<int>& core_numbers);
// Empty if the process has exited.
std::optional<report::ProcessTimes> read_process_times(int pid);

}  // namespace hst::runner
