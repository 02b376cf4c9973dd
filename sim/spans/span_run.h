#pragma once

#include "sim/simulator/coverage.h"

namespace hst::sim {

// Writes logs while nodes and the controller crash, return with old or empty disks, drain and leave, and one
// clock is wrong. It checks the invariants of model/spans after each step. Throws Violation.
void run_spans_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
