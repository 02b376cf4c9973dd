#pragma once

#include "sim/simulator/coverage.h"

namespace hst::sim {

enum class VenueSuite : std::uint8_t {
  kServer,
  kAccounts,  // The logs are replicated, and each account has a state.
  kMessages,  // Like kAccounts. The accounts and two books also exchange messages.
  kEdges,     // The logs are replicated, and the terminals use edges. Even seeds have accounts.
};

// Like run_seed(), for real Servers and Connectors under an operator's commands.
void run_venue_seed(VenueSuite suite, std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
