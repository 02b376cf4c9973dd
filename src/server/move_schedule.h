// When an operation requests the move of each of its sessions.
#pragma once

#include "server/context.h"

namespace hst::server {

struct MoveStep {
  TimePoint time;
  TimePoint latest_time;  // An overloaded node may postpone the step until then.
  ConnectionHandle handle;
};

inline bool is_burst(const MovePolicy& policy) { return policy.rate == 0 && policy.duration == Duration{}; }

// Returns one step for each host, by time: the accounts in random order, at the pace of `policy`, and the
// connections of an account together. Without a pace, it uses a default rate, and the steps may be postponed.
std::vector<MoveStep> make_move_schedule(const Context& context, const std::vector<SessionHost*>& hosts,
                                         const MovePolicy& policy);

}  // namespace hst::server
