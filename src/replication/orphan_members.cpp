#include "replication/orphan_members.h"

#include <algorithm>
#include <map>
#include <set>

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
std::vector<Member> list_candidates(const Context& context, const Group& group) {
  std::vector<Member> candidates{context.selected_members.front()};
  for (std::size_t slot = 0; slot < group.get_member_count(); ++slot) {
    if (group.get_member_state(slot) == LogMemberState::kCurrent &&
        group.get_member(slot).get_health().state == LogNodeState::kServing) {
      candidates.push_back(group.get_generation().members[slot]);
    }
  }
  std::ranges::copy(context.selected_members, std::back_inserter(candidates));
  return candidates;
}

// As many as this node has selected for its own log, in as many failure domains as possible.
std::vector<Member> select_voters(const Context& context, const Group& group) {
  std::multimap<std::size_t, Member> members_by_domain_use;
  std::set<std::string> names;
  std::map<std::string_view, std::size_t> domain_counts;
  for (const Member& member : list_candidates(context, group)) {
    const auto node = std::ranges::find(context.config.nodes, member.name, &LogNode::name);
    if (node != context.config.nodes.end() && names.insert(member.name).second)
      members_by_domain_use.emplace(domain_counts[node->failure_domain]++, member);
  }
  std::vector<Member> voters;
  for (const auto& [domain_use, member] : members_by_domain_use) {
    if (voters.size() < context.selected_members.size()) voters.push_back(member);
  }
  return voters;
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
  std::ranges::copy(select_voters(context, group), std::back_inserter(members));
  if (count_voters(members) < count_voters(generation.members)) return std::nullopt;
  return members;
}

}  // namespace hst::replication
