#pragma once

#include "hst/control.h"
#include "sim/venue/venue_history.h"

namespace hst::sim {

// The node selected its connections between the first two times, and finished between the first and the last.
struct CommandRecord {
  HostIndex node;
  ControlRequest::Body request;
  TimePoint send_time;
  TimePoint first_reply_time = kNever;
  TimePoint last_reply_time = kNever;
  bool is_replaced = false;  // A later command may have changed whether the node drains.
};

// Throws Violation if the finished `progress` contradicts what happened to the node's sessions.
void verify_move_result(const std::deque<SessionHistory>& sessions, const CommandRecord& command,
                        const MoveProgress& progress);

}  // namespace hst::sim
