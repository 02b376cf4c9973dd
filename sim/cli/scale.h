#pragma once

#include <cstdint>

namespace hst::sim {

struct ScaleConfig {
  std::int64_t node_count = 10;
  std::int64_t connection_count = 10'000;
};

// Runs skewed order traffic and handoffs with all checkers on, and prints the costs. Throws Violation.
void measure_scale(const ScaleConfig& config);

}  // namespace hst::sim
