#pragma once

#include "sim/simulator/coverage.h"

namespace hst::sim {

// Like run_seed(), for real Servers and Connectors under an operator's commands.
// With `has_accounts`, the logs are replicated and each account has a state.
void run_venue_seed(bool has_accounts, std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
