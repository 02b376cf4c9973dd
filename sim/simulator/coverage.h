#pragma once

#include <map>
#include <string>
#include <vector>

#include "hst/endpoint_config.h"
#include "sim/simulator/random.h"

namespace hst::sim {

// Counts by name, such as "event client: Closed(completed)".
using Coverage = std::map<std::string, std::uint64_t>;

// The name of a state of the source, the target or the client.
std::string_view draw_handoff_state(Random& random);
void count_transition(const TraceRecord& record, Coverage& coverage);
// The rows of the three handoff state machines that `coverage` lacks.
std::vector<std::string> find_missing_transitions(const Coverage& coverage);

}  // namespace hst::sim
