// Why a Session object ends. See docs/concepts/session-events.md.
#pragma once

#include <optional>
#include <string>

#include "hst/events.h"

namespace hst {

struct SessionEnd {
  CloseCause cause = CloseCause::kCompleted;  // kHandedOff if the session continues on `successor`.
  std::string successor;
  // How many of the last accepted bytes the client has not acknowledged. After close(), it may still get
  // them. It is empty after a handoff, if the node stops, and for an end that comes from the log.
  std::optional<std::uint64_t> unsaved_size = std::nullopt;
  ReasonCode reason_code = ReasonCode::kUnspecified;  // Of the close, by either side.
  bool is_final = false;                              // No other object continues the session.
};

}  // namespace hst
