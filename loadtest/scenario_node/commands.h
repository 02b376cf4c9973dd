// What the runner asks of a scenario node, as the text of an ApplicationRequest.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "hst/move.h"

namespace hst::scenario_node {

// Replaces an earlier refusal.
struct RefuseHandoffs {
  Duration duration{};
};

struct PauseReader {
  Duration duration{};
};

struct DelaySyncs {
  Duration sync_delay{};
  Duration duration{};
};

struct MoveSelection {
  std::string account_prefix;
  std::vector<std::string> targets;  // Empty allows every gateway.
  std::uint32_t hop_count = 1;       // Each further hop starts when the previous target activates.
  Duration duration{};
};

// Moves a random `fraction` of the matching sessions, spread over the duration.
struct MoveOnce {
  MoveSelection selection;
  double fraction = 1;
};

// Moves random matching sessions at even intervals for the duration.
struct MoveContinuously {
  MoveSelection selection;
  double rate_per_session = 0;  // Moves per second.
  // Whether the rate follows the node's current sessions, instead of those at the start. If every gateway is
  // a source, that keeps the total rate constant.
  bool follows_session_count = false;
};

using NodeCommand = std::variant<RefuseHandoffs, PauseReader, DelaySyncs, MoveOnce, MoveContinuously>;

// The decoders throw if `text` is malformed.
std::string encode_command(const NodeCommand& command);
NodeCommand decode_command(std::string_view text);
// The reply to either move command, when its first hops have ended.
std::string encode_move_counts(const MoveProgress& progress);
MoveProgress decode_move_counts(std::string_view text);

}  // namespace hst::scenario_node
