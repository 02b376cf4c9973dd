#pragma once

#include "sim/load/load_config.h"
#include "sim/load/load_result.h"

namespace hst::sim {

// Throws Violation if an order is lost or repeated, or a terminal cannot log on.
LoadResult run_load(const LoadConfig& config, std::uint64_t seed, bool classifies_packets);

}  // namespace hst::sim
