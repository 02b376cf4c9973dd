#include "sim/simulator/coverage.h"

#include <fmt/core.h>

#include "handoff/transitions.h"

namespace hst::sim {
namespace {

std::string format_transition(const TraceRecord& record) {
  return fmt::format("transition {}: {} -> {} on {}", record.machine, record.from_state, record.to_state,
                     record.trigger);
}

template <typename Table>
void append_transitions(std::vector<std::string>& names) {
  for (const auto& row : Table::kTransitions) {
    names.push_back(
        format_transition({.machine = Table::kName,
                           .from_state = Table::kStateNames[static_cast<std::size_t>(row.from)],
                           .to_state = Table::kStateNames[static_cast<std::size_t>(row.to)],
                           .trigger = core::kTriggerNames[static_cast<std::size_t>(row.trigger)]}));
  }
}

}  // namespace

std::string_view draw_handoff_state(Random& random) {
  const auto names = random.draw_choice<std::span<const char* const>>(
      {core::SourceTable::kStateNames, core::TargetTable::kStateNames, core::ClientTable::kStateNames});
  return names[random.draw_index(names.size())];
}

void count_transition(const TraceRecord& record, Coverage& coverage) {
  ++coverage[format_transition(record)];
}

std::vector<std::string> find_missing_transitions(const Coverage& coverage) {
  std::vector<std::string> names;
  append_transitions<core::SourceTable>(names);
  append_transitions<core::TargetTable>(names);
  append_transitions<core::ClientTable>(names);
  std::erase_if(names, [&](const std::string& name) { return coverage.contains(name); });
  return names;
}

}  // namespace hst::sim
