// For the cases that time what a user waits for, at the usual size and at ten times that size.
#pragma once

#include "bench/cases/measurements.h"

namespace hst::bench {

// `measure_size` takes the multiple of the usual size.
Measurement measure_both_sizes(const std::function<std::vector<Metric>(std::uint32_t)>& measure_size);
Metric make_elapsed_metric(const std::string& name, TimePoint start_time);
// Throws unless the exit status is 0.
Metric time_command(const std::string& name, ProcessOptions command);

}  // namespace hst::bench
