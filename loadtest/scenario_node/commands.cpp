#include "loadtest/scenario_node/commands.h"

#include <nlohmann/json.hpp>

#include "support/errors.h"

namespace hst::scenario_node {
namespace {

using nlohmann::json;

constexpr Duration kMaxCommandDuration = Duration::max() / 2;  // Adding the current time cannot overflow.

json describe_action(std::string_view action, Duration duration, json fields = json::object()) {
  fields.update({{"action", action}, {"duration_ns", duration.count()}});
  return fields;
}

json describe_move(std::string_view action, const MoveSelection& selection, json fields) {
  fields.update({{"account_prefix", selection.account_prefix},
                 {"targets", selection.targets},
                 {"hop_count", selection.hop_count}});
  return describe_action(action, selection.duration, std::move(fields));
}

template <typename Value>
Value decode_number(const json& fields, const char* key, Value maximum) {
  const double value = fields.at(key);
  if (value < 0 || value > static_cast<double>(maximum))
    throw_invalid_input("{}={} is outside [0, {}]", key, value, maximum);
  return fields.at(key);
}

}  // namespace

std::string encode_command(const NodeCommand& command) {
  const Overloaded describe_command{
      [](const RefuseHandoffs& refuse) { return describe_action("refuse_handoffs", refuse.duration); },
      [](const PauseReader& pause) { return describe_action("pause_reader", pause.duration); },
      [](const DelaySyncs& delay) {
        return describe_action("delay_syncs", delay.duration, {{"sync_delay_ns", delay.sync_delay.count()}});
      },
      [](const MoveOnce& move) {
        return describe_move("move_once", move.selection, {{"fraction", move.fraction}});
      },
      [](const MoveContinuously& move) {
        return describe_move("move_continuously", move.selection,
                             {{"rate_per_session", move.rate_per_session},
                              {"follows_session_count", move.follows_session_count}});
      }};
  return std::visit(describe_command, command).dump();
}

NodeCommand decode_command(std::string_view text) {
  const json fields = json::parse(text);
  const std::string action = fields.at("action");
  const Duration duration{decode_number(fields, "duration_ns", kMaxCommandDuration.count())};
  const auto decode_selection = [&] {
    return MoveSelection{fields.at("account_prefix"), fields.at("targets"),
                         decode_number(fields, "hop_count", UINT32_MAX), duration};
  };
  if (action == "refuse_handoffs") return RefuseHandoffs{duration};
  if (action == "pause_reader") return PauseReader{duration};
  if (action == "delay_syncs")
    return DelaySyncs{Duration{fields.at("sync_delay_ns").get<std::int64_t>()}, duration};
  if (action == "move_once") return MoveOnce{decode_selection(), decode_number(fields, "fraction", 1.0)};
  if (action == "move_continuously")
    return MoveContinuously{decode_selection(), fields.at("rate_per_session"),
                            fields.at("follows_session_count")};
  throw_invalid_input("unknown action {:?}", action);
}

std::string encode_move_counts(const MoveProgress& progress) {
  return json{{"selected_count", progress.selected_count}, {"moved_count", progress.moved_count}}.dump();
}

MoveProgress decode_move_counts(std::string_view text) {
  const json fields = json::parse(text);
  return {.is_finished = true,
          .selected_count = fields.at("selected_count"),
          .moved_count = fields.at("moved_count")};
}

}  // namespace hst::scenario_node
