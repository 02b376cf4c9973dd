#include "replication/orphan_members.h"

#include <algorithm>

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

}  // namespace

std::optional<std::vector<Member>> select_orphan_members(Context& context, const Group& group) {
  if (!context.peers.is_silent(group.get_member(kOwnerSlot)) || has_all_voters(group)) return std::nullopt;
  const Generation& generation = group.get_generation();
  std::vector<Member> members{generation.members[kOwnerSlot]};
  members[kOwnerSlot].is_voter = false;
  for (const Member& member : context.selected_members) {
    const Peer& peer = context.peers.get_peer(member.name);
    if (!context.peers.is_usable(peer) || peer.is_stopping()) return std::nullopt;
    members.push_back(member);
  }
  if (count_voters(members) < count_voters(generation.members)) return std::nullopt;
  return members;
}

}  // namespace hst::replication
