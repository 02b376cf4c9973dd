#include "log_group/seal_monitor.h"

#include <algorithm>
#include <utility>

namespace hst::replication {

bool SealMonitor::is_confirmation_due(const Group& group, std::size_t slot) const {
  const Peer& peer = group.get_member(slot);
  return !copies_[slot].is_confirmed && slot != group.get_local_slot() && context_.peers.is_usable(peer) &&
         !peer.is_stopping();
}

bool SealMonitor::is_under_replicated(const Group& group) const {
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    if (is_confirmation_due(group, slot)) return true;
  }
  return false;
}

// If each relay restarted the retention, a log would never expire while its members lose their disks in turn.
void SealMonitor::handle_query(const SealQuery& query) {
  seal_time_ = std::min(seal_time_, context_.schedule.get_time() - query.age);
}

void SealMonitor::handle_reply(std::size_t slot, const SealReply& reply) {
  copies_[slot] = {.is_confirmed = !reply.progress, .progress = reply.progress};
}

void SealMonitor::run_update(Consensus& consensus) {
  const Group& group = consensus.get_group();
  const TimePoint now = context_.schedule.get_time();
  seal_time_ = std::min(seal_time_, now);
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    if (!is_confirmation_due(group, slot)) continue;
    MemberCopy& copy = copies_[slot];
    Peer& peer = group.get_member(slot);
    if (copy.progress && context_.peers.has_large_backlog(peer)) {
      context_.schedule.request_update_at(now + PeerTable::kProbeInterval);
      continue;
    }
    if (const std::optional<Progress> progress = std::exchange(copy.progress, std::nullopt)) {
      consensus.catch_up_member(slot, *progress);
      copy.query_time = now + Schedule::kTickInterval;
    }
    if (!context_.schedule.poll_deadline(copy.query_time)) continue;
    context_.peers.send_message(peer,
                                SealQuery{group.get_generation().log, core::clamp_to_wire_range(get_age())});
    copy.query_time = now + PeerTable::kHeartbeatInterval;  // The reply may be lost with its link.
  }
}

}  // namespace hst::replication
