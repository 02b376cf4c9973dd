#pragma once

#include "sim/simulator/coverage.h"
#include "sim/simulator/suite.h"

namespace hst::sim {

// Runs the topology, workloads, handoffs and faults that `seed` selects, heals the faults and runs to
// completion. Adds what the run reached to `coverage`. Throws Violation.
void run_seed(Suite suite, std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
