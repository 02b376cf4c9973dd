#include "replication/orphan_members.h"

#include <algorithm>

#include "replication/group_planner.h"

namespace hst::replication {
namespace {

bool has_all_voters(const Group& group) {
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    if (group.get_generation().members[slot].is_voter &&
        (group.get_member_state(slot) != LogMemberState::kCurrent || group.get_member(slot).is_stopping())) {
      return false;
    }
  }
  return true;
}

// In order of preference. Clients may be resuming at the other voters, so those precede new nodes.
std::vector<MemberOption> list_orphan_options(const Context& context, const Group& group) {
  std::vector<MemberOption> options{{context.selected_members.front()}};
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    const Member& member = group.get_generation().members[slot];
    if (group.get_member_state(slot) == LogMemberState::kCurrent &&
        group.get_member(slot).get_health().state == LogNodeState::kServing &&
        std::ranges::count(context.config.nodes, member.name, &LogNode::name) > 0) {
      options.push_back({member});
    }
  }
  for (const Member& member : context.selected_members) options.push_back({member});
  return options;
}

}  // namespace

std::optional<std::vector<Member>> select_orphan_members(Context& context, const Group& group) {
  if (!context.peers.is_silent(group.get_member(kOwnerSlot)) || has_all_voters(group)) return std::nullopt;
  if (context.selected_members.empty()) return std::nullopt;
  for (const Member& member : context.selected_members) {
    const Peer& peer = context.peers.get_peer(member.name);
    if (!context.peers.is_usable(peer) || peer.is_stopping()) return std::nullopt;
  }
  const Generation& generation = group.get_generation();
  std::vector<Member> members{generation.members[kOwnerSlot]};
  members[kOwnerSlot].is_voter = false;
  std::ranges::copy(plan_group(context.domains, list_orphan_options(context, group)),
                    std::back_inserter(members));
  // A fault never shrinks a group.
  if (members.size() - 1 < std::min(count_voters(generation.members), context.config.replica_count))
    return std::nullopt;
  return members;
}

}  // namespace hst::replication
