// When an operation requests the move of each of its sessions.
#pragma once

#include "server/context.h"

namespace hst::server {

struct MoveStep {
  TimePoint time;
  TimePoint latest_time;  // While earlier moves are slow, the step may be postponed until then.
  ConnectionHandle handle;
};

inline bool has_default_pace(const MovePolicy& policy) {
  return policy.rate == 0 && policy.duration == Duration{};
}

// Returns one step for each host, by time: the accounts by descending order rate, at the pace of `policy`,
// and the connections of an account together. Only the steps of a drain with the default pace may be
// postponed.
std::vector<MoveStep> make_move_schedule(const Context& context, const std::vector<SessionHost*>& hosts,
                                         const MovePolicy& policy, MoveCause cause);

}  // namespace hst::server
