#include "loadtest/history/handoff_trace.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace hst::history {
namespace {

constexpr const char* kOvertakenVotes = "overtaken_votes";
constexpr std::array<std::string_view, 8> kSourceStates{"offering",    "preparing",    "copying",
                                                        "freezing",    "transferring", "awaiting_vote",
                                                        "voted_abort", "released"};
constexpr std::array<std::string_view, 2> kTargetStates{"prepared", "voted_commit"};

bool is_source_state(std::string_view state) { return std::ranges::count(kSourceStates, state) > 0; }
bool is_target_state(std::string_view state) { return std::ranges::count(kTargetStates, state) > 0; }

std::string format_field(std::string_view event_name, std::string_view role, std::string_view state) {
  return fmt::format("events.{}.{}.{}", event_name, role, state);
}

// The state of each unsettled attempt at one node, by connection and the attempt's epoch.
using AttemptStates = std::map<std::pair<std::string, std::uint64_t>, std::string>;

void apply_record(const nlohmann::json& record, AttemptStates& states) {
  if (record.at("machine") == "node") return states.clear();  // A new process has started.
  const AttemptStates::key_type key{record.at("connection"), record.at("epoch")};
  const std::string state = record.at("to");
  if (is_source_state(state) || is_target_state(state)) {
    states[key] = state;
  } else if (record.at("machine") != "connection") {
    states.erase(key);
  } else if (const auto attempt = states.upper_bound(key);
             attempt != states.end() && attempt->first.first == key.first && attempt->second == "released") {
    states.erase(attempt);  // A commit has settled when the source's own, earlier epoch ends.
  }
}

}  // namespace

std::vector<std::string> list_trace_fields(const std::vector<std::string>& event_names) {
  std::vector<std::string> fields{kOvertakenVotes};
  for (const std::string& name : event_names) {
    for (const std::string_view role : {"admission", "source"}) {
      for (const std::string_view state : kSourceStates) fields.push_back(format_field(name, role, state));
    }
    for (const std::string_view state : kTargetStates) fields.push_back(format_field(name, "target", state));
  }
  return fields;
}

void count_trace(std::istream& trace, bool is_gateway, const std::vector<NamedEventTime>& events,
                 TraceCounts& counts) {
  const std::string_view source_role = is_gateway ? "source" : "admission";
  AttemptStates states;
  auto event = events.begin();
  const auto count_events_before = [&](std::chrono::nanoseconds unix_time) {
    for (; event != events.end() && event->time.time_since_epoch() < unix_time; ++event) {
      for (const auto& [attempt, state] : states)
        ++counts[format_field(event->name, is_target_state(state) ? "target" : source_role, state)];
    }
  };
  for (std::string line; std::getline(trace, line);) {
    const auto record = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (record.is_discarded()) continue;  // A power loss can truncate a line.
    count_events_before(std::chrono::nanoseconds{record.at("unix_ns").get<std::int64_t>()});
    apply_record(record, states);
    if (record.at("to") == "released" && record.at("trigger") == "commit_outcome") ++counts[kOvertakenVotes];
  }
  count_events_before(std::chrono::nanoseconds::max());
}

}  // namespace hst::history
