#pragma once

#include "sim/simulator/coverage.h"

namespace hst::sim {

// Changes the directory while controllers and nodes crash, pause, are cut off, and return with old or empty
// disks. Throws Violation.
void run_controller_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
