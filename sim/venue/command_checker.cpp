#include "sim/venue/command_checker.h"

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// Whether the command must have selected `session`.
bool is_selected(const CommandRecord& command, const SessionHistory& session) {
  if (!session.is_active_at(command.send_time) || !session.is_active_at(command.first_reply_time))
    return false;
  if (const auto* move = std::get_if<MoveRequest>(&command.request)) {
    return std::ranges::count(move->accounts, session.terminal->account) > 0;
  }
  return std::holds_alternative<DrainRequest>(command.request);
}

bool is_listed(const std::vector<UnmovedConnection>& list, const SessionHistory& session) {
  return std::ranges::count(list, session.connection, &UnmovedConnection::id) > 0;
}

}  // namespace

void verify_move_result(const std::deque<SessionHistory>& sessions, const CommandRecord& command,
                        const MoveProgress& progress) {
  std::uint64_t departure_count = 0;
  for (const SessionHistory& session : sessions) {
    if (session.host != command.node) continue;
    // A session that has left may await its confirmation, so it can count for a later command.
    const bool has_left = session.end_cause == CloseCause::kHandedOff;
    departure_count += has_left && session.end_time + EndpointConfig{}.liveness_timeout >= command.send_time;
    const bool has_closed = session.is_closed_by_peer || session.end_cause == CloseCause::kCompleted ||
                            session.end_cause == CloseCause::kClosedByPeer;
    SIM_REQUIRE(!is_selected(command, session) || has_left || has_closed ||
                    is_listed(progress.unmoved, session) || is_listed(progress.lost, session),
                "command: the result of host {} omits terminal {}, which has not moved: {}", command.node,
                session.terminal->index, session.end_cause ? to_string(*session.end_cause) : "still there");
  }
  SIM_REQUIRE(
      progress.moved_count <= departure_count && progress.unmoved_count == progress.unmoved.size() &&
          progress.lost_count == progress.lost.size() &&
          progress.moved_count + progress.unmoved_count + progress.lost_count <= progress.selected_count,
      "command: host {} reports {} moved, {} unmoved and {} lost of {}, after {} departures", command.node,
      progress.moved_count, progress.unmoved_count, progress.lost_count, progress.selected_count,
      departure_count);
}

}  // namespace hst::sim
