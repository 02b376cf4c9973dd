#include "log_group/orphan_members.h"

#include <algorithm>
#include <tuple>

#include "log_group/group_planner.h"

namespace hst::replication {
namespace {

// The owner's node has a slot even if the log does not rely on it.
bool is_slot_reserved(const std::vector<Member>& members, std::size_t slot) {
  return slot == kOwnerSlot && !members[slot].is_voter;
}

// The running process of `member`'s node becomes the original.
MemberOption make_orphan_option(GroupContext& context, Member member, bool is_member) {
  using enum Suitability;
  const Peer& peer = context.peers.get_peer(member.name);
  const LogNode* node = context.nodes.find_node(member.name);
  if (!context.peers.is_usable(peer) || node == nullptr)
    return {std::move(member), is_member ? kUnusableMember : kUnusable};
  member.original = peer.get_incarnation();
  member.public_address = node->public_address;
  if (peer.is_stopping()) return {std::move(member), is_member ? kStoppingMember : kUnusable};
  if (is_leaving(context, peer)) return {std::move(member), is_member ? kDrainingMember : kDraining};
  return {std::move(member), kServing};
}

// The most suitable one is the first. Clients know the members, so those precede equally suitable new nodes.
std::vector<MemberOption> list_orphan_options(GroupContext& context, const std::vector<Member>& members) {
  std::vector<MemberOption> options;
  const auto add_option = [&](const Member& member, bool is_member) {
    if (std::ranges::any_of(options, [&](const auto& option) { return option.member.name == member.name; }))
      return;
    MemberOption option = make_orphan_option(context, member, is_member);
    if (option.suitability == Suitability::kUnusable) return;
    const auto position =
        std::ranges::upper_bound(options, option.suitability, {}, &MemberOption::suitability);
    options.insert(position, std::move(option));
  };
  for (std::size_t slot = 0; slot < members.size(); ++slot)
    add_option(members[slot], !is_slot_reserved(members, slot));
  for (const Member& member : context.selected_members) add_option(member, /*is_member=*/false);
  return options;
}

// A change must lower it, so that nodes with different preferences do not undo each other's changes.
auto compute_group_cost(GroupContext& context, const std::vector<Member>& members) {
  std::size_t missing_count = 0;
  std::size_t leaving_count = 0;
  std::vector<std::string> names;
  for (std::size_t slot = 0; slot < members.size(); ++slot) {
    if (is_slot_reserved(members, slot)) continue;
    const MemberOption option = make_orphan_option(context, members[slot], /*is_member=*/true);
    if (option.suitability == Suitability::kUnusableMember ||
        option.member.original != members[slot].original) {
      ++missing_count;
      continue;
    }
    if (option.suitability != Suitability::kServing) ++leaving_count;
    names.push_back(members[slot].name);
  }
  // A group that is too small to release its leaving members takes the available nodes in addition.
  const std::size_t serving_count = leaving_count > 0 ? names.size() - leaving_count : kMaxMemberCount;
  return std::tuple(missing_count, leaving_count, kMaxMemberCount - context.domains.count_domains(names),
                    kMaxMemberCount - serving_count);
}

}  // namespace

bool is_leaving(const GroupContext& context, const Peer& peer) {
  const LogNode* node = context.nodes.find_node(peer.get_name());
  return node == nullptr || node->is_draining || peer.get_health().state != LogNodeState::kServing;
}

std::optional<std::vector<Member>> select_orphan_members(GroupContext& context, const Group& group) {
  const std::vector<Member>& members = group.get_generation().members;
  for (std::size_t slot = 0; slot < members.size(); ++slot) {
    const Peer& peer = group.get_member(slot);
    if (is_slot_reserved(members, slot) || context.peers.is_silent(peer)) continue;
    // The node's state is not known yet, or the owner's process is about to end.
    if (!context.peers.is_responsive(peer) || peer.get_incarnation() == group.get_generation().log)
      return std::nullopt;
  }

  std::vector<Member> next_members = plan_group(context.domains, list_orphan_options(context, members));
  const auto owner = std::ranges::find(next_members, members[kOwnerSlot].name, &Member::name);
  if (owner != next_members.end()) {
    std::rotate(next_members.begin(), owner, owner + 1);
  } else {
    next_members.insert(next_members.begin(), members[kOwnerSlot])->is_voter = false;
  }
  Supporters usable_members{};
  for (std::size_t slot = 0; slot < next_members.size(); ++slot) {
    const Peer& peer = context.peers.get_peer(next_members[slot].name);
    if (context.peers.is_usable(peer) && !peer.is_stopping()) usable_members[slot] = peer.get_incarnation();
  }
  if (!is_quorum(next_members, usable_members) || can_domain_commit_alone(context.domains, next_members) ||
      adds_dependence_on_removable_nodes(context.nodes, context.domains, members, next_members) ||
      compute_group_cost(context, next_members) >= compute_group_cost(context, members)) {
    return std::nullopt;
  }
  return next_members;
}

}  // namespace hst::replication
