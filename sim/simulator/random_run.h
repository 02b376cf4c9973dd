#pragma once

#include <map>
#include <string>

namespace hst::sim {

// Counts by name, such as "transition source: preparing -> stopping" or "event Closed(completed)".
using Coverage = std::map<std::string, std::uint64_t>;

// Runs the topology, workloads, handoffs and faults that `seed` selects, heals the faults and runs to
// completion. Adds what the run reached to `coverage`. Throws Violation.
void run_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage);

}  // namespace hst::sim
