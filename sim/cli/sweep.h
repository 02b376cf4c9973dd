#pragma once

#include <functional>

#include "sim/simulator/random_run.h"

namespace hst::sim {

using SeedRunner = std::function<void(std::uint64_t seed, bool is_tracing, Coverage&)>;

struct SweepConfig {
  SeedRunner runner;
  std::uint64_t first_seed = 0;
  std::uint64_t last_seed = 0;
  unsigned job_count = 1;
  std::uint64_t max_failure_count = 20;  // No further batch of seeds starts after this many failures.
};

struct SweepResult {
  std::uint64_t seed_count = 0;
  std::uint64_t failure_count = 0;
  Coverage coverage;
};

// Runs the seeds in child processes and prints a line for each that fails, aborts or hangs.
SweepResult run_sweep(const SweepConfig& config);

// Runs `seed` in this process. Prints the violation and returns false if it fails.
bool check_seed(const SeedRunner& runner, std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
