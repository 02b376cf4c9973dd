#include "log_group/departure.h"

#include <algorithm>

namespace hst::replication {
namespace {

bool has_other_running_owner(const GroupContext& context, const HeldLog& log) {
  return log.get_id() != context.incarnation && !log.get_table().is_sealed() && !log.is_orphaned();
}

// The only node that gives the group a second failure domain stays a member.
bool is_replaceable(const GroupContext& context, const HeldLog& log) {
  if (!log.get_group().get_local_slot()) return true;
  const Generation& generation = log.get_generation();
  const std::size_t serving_member_count = std::ranges::count_if(
      generation.members, [&](const Member& member) { return context.nodes.is_serving_peer(member.name); });
  const bool has_owner_returned = context.nodes.is_serving_peer(generation.get_owner_name()) &&
                                  !generation.members[kOwnerSlot].is_voter && log.get_table().is_sealed() &&
                                  context.peers.is_usable(log.get_group().get_member(kOwnerSlot));
  const bool has_spare_node =
      context.nodes.get_serving_peer_count() > serving_member_count || has_owner_returned;
  std::vector<std::string> names = context.nodes.get_domain_representatives();
  if (has_other_running_owner(context, log)) names.push_back(generation.get_owner_name());
  return has_spare_node && (context.domains.count_domains(names) > 1 ||
                            context.domains.share_domain(names.front(), context.config.node_name));
}

// Whether a sealed or orphaned log relies on this node, although another one could take its slot.
bool is_move_due(const GroupContext& context, const HeldLog& log) {
  const std::optional<std::size_t> slot = log.get_group().get_local_slot();
  if (!log.get_table().is_sealed() && !log.is_orphaned()) return false;
  if (!slot || (!log.get_replica().is_established() && log.get_group().has_usable_quorum())) return true;
  return log.get_generation().members[*slot].is_voter && log.is_movable() && is_replaceable(context, log);
}

// Whether the log would lose its quorum with this node, because another member has a fault.
bool is_needed_in_absence(const GroupContext& context, const Group& group) {
  const auto is_remote = [&](const Peer& peer) { return &peer != &context.peers.get_local_peer(); };
  if (!group.get_local_slot() || group.has_usable_quorum(is_remote)) return false;
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    if (slot != group.get_local_slot() && group.get_member_state(slot) != LogMemberState::kCurrent)
      return true;
  }
  return false;
}

// The members answer for a sealed log without a quorum only if they know that the seal is committed.
bool is_seal_delivered(const GroupContext& context, const HeldLog& log) {
  const Group& group = log.get_group();
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    const Peer& peer = group.get_member(slot);
    // A stopping member may have exited without confirming it.
    if (context.peers.is_responsive(peer) && !peer.is_stopping() &&
        context.peers.get_backlog_size(peer) > 0) {
      return false;
    }
  }
  return true;
}

// How long a closing node waits for `log`, in its current state.
Duration get_close_timeout(const GroupContext& context, const HeldLog& log, TimePoint start_time) {
  const Group& group = log.get_group();
  if (log.get_id() == context.incarnation) {
    const bool is_done =
        log.get_table().is_sealed() ? is_seal_delivered(context, log) : !group.has_usable_quorum();
    return is_done ? 0s : context.config.member_timeout;
  }
  if (log.get_table().is_sealed()) {
    const bool is_needed = log.get_table().has_open_rows() && !group.has_quorum_after_stops();
    return is_needed && is_move_due(context, log) ? context.config.member_timeout : 0s;
  }
  if (log.is_orphaned() && !group.has_usable_quorum()) return 0s;
  const Peer& owner = group.get_member(kOwnerSlot);
  const bool is_needed = !group.has_quorum_after_stops();
  // The owner may only be paused, so the seal keeps its usual time.
  if (log.is_orphaned())
    return is_needed ? context.config.seal_timeout + 2 * context.config.member_timeout : 0s;
  // The owner may have failed after its first answer, and the log is then about to be orphaned.
  if (context.peers.is_ping_unanswered(owner) && !owner.is_stopping()) return context.config.seal_timeout;
  if (owner.get_receive_time() <= start_time) return 2 * context.config.member_timeout;
  if (is_needed && owner.is_stopping() && group.has_usable_quorum()) {
    return context.config.seal_timeout;
  }
  // If the whole cluster stops, the owner is about to stop too.
  return is_needed || is_replaceable(context, log) ? context.config.member_timeout : 0s;
}

}  // namespace

bool has_left_groups(const GroupContext& context, const LogRegistry& registry) {
  return std::ranges::none_of(registry.get_logs(), [&](const auto& entry) {
    const HeldLog& log = entry.second;
    return (has_other_running_owner(context, log) &&
            (is_replaceable(context, log) || is_needed_in_absence(context, log.get_group()))) ||
           is_move_due(context, log);
  });
}

void probe_owners(GroupContext& context, const LogRegistry& registry) {
  for (const auto& [id, log] : registry.get_logs()) {
    if (has_other_running_owner(context, log))
      context.peers.send_ping(log.get_group().get_member(kOwnerSlot), 0s);
  }
}

bool is_close_complete(const GroupContext& context, const LogRegistry& registry, TimePoint start_time) {
  if (context.nodes.is_removable(context.config.node_name) && registry.count_duties() > 0 &&
      context.schedule.get_time() < start_time + context.config.member_timeout) {
    return false;
  }
  return std::ranges::all_of(registry.get_logs(), [&](const auto& entry) {
    return context.schedule.get_time() >= start_time + get_close_timeout(context, entry.second, start_time);
  });
}

}  // namespace hst::replication
