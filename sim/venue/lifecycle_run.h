#pragma once

#include <cstdint>

#include "sim/simulator/coverage.h"

namespace hst::sim {

// Takes a venue with accounts through a long series of restarts, disk faults and changes of its settings.
// Each is within P6 and is repaired before the next, so no final offset may be unknown.
void run_lifecycle_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
