// Reads the trace files of `hst node --trace-file`, to show which handoff states an event really met.
#pragma once

#include <chrono>
#include <istream>
#include <map>
#include <string>
#include <vector>

namespace hst::history {

// By report field below "traces.", such as "events.crash.source.preparing".
using TraceCounts = std::map<std::string, std::uint64_t>;

struct NamedEventTime {
  std::string name;
  std::chrono::system_clock::time_point time;
};

// The fields that do not belong to an event, followed by those of each event.
std::vector<std::string> list_trace_fields(const std::vector<std::string>& event_names);

// Adds one node's trace to `counts`. `events` must be sorted by time.
void count_trace(std::istream& trace, bool is_gateway, const std::vector<NamedEventTime>& events,
                 TraceCounts& counts);

}  // namespace hst::history
