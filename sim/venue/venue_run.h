#pragma once

#include "sim/simulator/coverage.h"

namespace hst::sim {

// Like run_seed(), for real Servers and Connectors under an operator's commands.
void run_venue_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
