#include "log_group/member_selection.h"

#include <algorithm>
#include <tuple>

namespace hst::replication {
namespace {

// An absent owner's node has a slot even if the log does not rely on it.
bool is_slot_reserved(const std::vector<Member>& members, std::size_t slot) {
  return slot == kOwnerSlot && !members[slot].is_voter;
}

std::size_t count_copies(const std::vector<Member>& members) {
  return members.empty() ? 0 : members.size() - (is_slot_reserved(members, kOwnerSlot) ? 1 : 0);
}

const Member* find_member(const std::vector<Member>& members, const std::string& name) {
  const auto member = std::ranges::find(members, name, &Member::name);
  return member == members.end() ? nullptr : &*member;
}

}  // namespace

std::vector<LogNode> rank_candidates(const std::vector<LogNode>& nodes, const std::string& owner_name) {
  std::vector<LogNode> candidates;
  for (const LogNode* node : CandidateRing(nodes).rank_candidates(owner_name)) candidates.push_back(*node);
  return candidates;
}

std::vector<std::string> list_possible_owners(const std::vector<LogNode>& nodes, const std::string& name) {
  return CandidateRing(nodes).list_possible_owners(name);
}

void MemberSelector::handle_node_change() {
  const ReplicatedLogConfig& config = context_.config;
  if (const LogNode* node = context_.nodes.find_node(config.node_name)) local_node_ = *node;
  ring_ = CandidateRing(config.nodes);
  candidates_.clear();
  for (const LogNode* node : ring_.rank_candidates(config.node_name)) candidates_.push_back(*node);
}

// A node that has not been asked yet counts as serving, so that it gets asked.
MemberOption MemberSelector::make_option(const LogNode& node, const Member* member, OwnerRole role) const {
  using enum Suitability;
  const Peer& peer = context_.peers.get_peer(node.name);
  const NodeHealth health = context_.peers.is_responsive(peer) ? peer.get_health() : NodeHealth{};
  const Member next{node.name, node.public_address, peer.get_incarnation()};
  if (context_.peers.is_silent(peer) || health.is_disk_failed) {
    // It could not confirm a proposal that gives it a vote. Only the owner is sure to have heard its
    // original.
    if (member == nullptr || !member->is_voter) return {next, kUnusable};
    return {role == OwnerRole::kAbsent ? *member : next, kUnusableMember};
  }
  // A stopping node waits only for the groups that it is in already.
  if (health.state == LogNodeState::kStopping) return {next, member != nullptr ? kStoppingMember : kUnusable};
  if (node.is_draining || health.state == LogNodeState::kDraining ||
      (role != OwnerRole::kAbsent && slow_members_.is_slow(node.name))) {
    return {next, member != nullptr ? kDrainingMember : kDraining};
  }
  return {next, kServing};
}

// An owner returns to its candidates, which keeps the load balanced. Otherwise the members precede, because
// clients know them, and the others are those that this node monitors anyway.
std::vector<MemberOption> MemberSelector::list_options(const std::vector<Member>& current_members,
                                                       OwnerRole role) const {
  std::vector<MemberOption> options;
  const auto add_option = [&](const std::string& name) {
    const LogNode* node = context_.nodes.find_node(name);
    const auto has_name = [&](const MemberOption& option) { return option.member.name == name; };
    if (node == nullptr || std::ranges::any_of(options, has_name)) return;
    const Member* member = find_member(current_members, name);
    const bool is_reserved = member == current_members.data() && member != nullptr && !member->is_voter;
    options.push_back(make_option(*node, is_reserved ? nullptr : member, role));
  };
  if (role != OwnerRole::kAbsent) {
    options.push_back({{local_node_.name, local_node_.public_address, context_.incarnation}});
    for (const LogNode& node : candidates_) add_option(node.name);
  }
  for (const Member& member : current_members) add_option(member.name);
  if (role != OwnerRole::kAbsent) return options;
  for (const Member& member : own_members_) add_option(member.name);
  std::erase_if(options, [&](const MemberOption& option) {
    const Peer& peer = context_.peers.get_peer(option.member.name);
    const Member* member = find_member(current_members, option.member.name);
    return option.suitability == Suitability::kUnusable ||
           (!context_.peers.is_usable(peer) && (member == nullptr || !member->is_voter));
  });
  // A stable sort by insertion.
  for (auto option = options.begin(); option != options.end(); ++option) {
    std::rotate(std::ranges::upper_bound(options.begin(), option, option->suitability, {},
                                         &MemberOption::suitability),
                option, option + 1);
  }
  return options;
}

void MemberSelector::monitor_options(const std::vector<MemberOption>& options,
                                     const std::vector<Member>& members) {
  std::size_t end_index = 0;
  for (std::size_t index = 1; index < options.size(); ++index) {
    const auto member = std::ranges::find(members, options[index].member.name, &Member::name);
    if (member == members.end()) continue;
    const bool is_final = options[index].suitability == Suitability::kServing && member->is_voter;
    end_index = std::max(end_index, is_final ? index + 1 : options.size());
  }
  // Each unusable node adds two spare ones, so that a run of failed nodes costs few timeouts.
  for (std::size_t index = 1; index < std::min(end_index, options.size()); ++index) {
    context_.peers.monitor_peer(context_.peers.get_peer(options[index].member.name));
    if (options[index].suitability >= Suitability::kUnusableMember) end_index += 2;
  }
}

std::vector<Member> MemberSelector::plan_members(const std::vector<Member>& current_members, OwnerRole role,
                                                 const std::vector<MemberOption>& options) const {
  if (options.empty()) return {};
  std::vector<Member> members = plan_group(context_.domains, options);
  if (role == OwnerRole::kNonVoter) {
    const std::size_t min_voter_count =
        context_.nodes.is_removable(local_node_.name) ? 0 : count_voters(members);
    return plan_group_without_owner(context_.domains, options, min_voter_count).value_or(members);
  }
  if (role == OwnerRole::kVoter) return members;
  const auto owner = std::ranges::find(members, current_members[kOwnerSlot].name, &Member::name);
  if (owner != members.end()) {
    std::rotate(members.begin(), owner, owner + 1);
  } else {
    members.insert(members.begin(), current_members[kOwnerSlot])->is_voter = false;
  }
  return members;
}

// Nodes that have not answered yet count as usable.
bool MemberSelector::is_valid_group(const std::vector<Member>& members, OwnerRole role) const {
  Supporters usable_members{};
  std::vector<Member> assumed_members = members;
  for (std::size_t slot = 0; slot < members.size(); ++slot) {
    const Peer& peer = context_.peers.get_peer(members[slot].name);
    if (!context_.peers.is_responsive(peer) && !context_.peers.is_silent(peer)) {
      usable_members[slot] = assumed_members[slot].original = context_.incarnation;
    } else if (context_.peers.is_usable(peer) && (role != OwnerRole::kAbsent || !peer.is_stopping())) {
      usable_members[slot] = peer.get_incarnation();
    }
  }
  return !members.empty() && is_quorum(assumed_members, usable_members) &&
         !can_domain_commit_alone(context_.domains, members);
}

// A change without the owner must lower it, so that nodes with different preferences do not undo each other's
// changes.
auto MemberSelector::compute_group_cost(const std::vector<Member>& members) const {
  std::size_t missing_count = 0;
  std::size_t removable_count = 0;
  std::size_t leaving_count = 0;
  std::vector<std::string> names;
  for (std::size_t slot = 0; slot < members.size(); ++slot) {
    if (is_slot_reserved(members, slot)) continue;
    const Member& member = members[slot];
    const LogNode* node = context_.nodes.find_node(member.name);
    const MemberOption option = node != nullptr ? make_option(*node, &member, OwnerRole::kAbsent)
                                                : MemberOption{member, Suitability::kUnusable};
    if (member.is_voter && context_.nodes.is_removable(member.name)) ++removable_count;
    if (option.suitability >= Suitability::kUnusableMember || option.member.original != member.original) {
      ++missing_count;
      continue;
    }
    if (option.suitability != Suitability::kServing) ++leaving_count;
    names.push_back(member.name);
  }
  // A group that is too small to release its leaving members takes the available nodes in addition.
  const std::size_t serving_count = leaving_count > 0 ? names.size() - leaving_count : kMaxMemberCount;
  return std::tuple(removable_count, missing_count, leaving_count,
                    kMaxMemberCount - context_.domains.count_domains(names), kMaxMemberCount - serving_count);
}

std::optional<std::vector<Member>> MemberSelector::select_members(const std::vector<Member>& current_members,
                                                                  OwnerRole role) {
  const bool is_own = role != OwnerRole::kAbsent;
  const std::vector<MemberOption> all_options = list_options(current_members, role);
  const auto exclude_removable_nodes = [&](bool keeps_voters) {
    std::vector<MemberOption> options = all_options;
    std::erase_if(options, [&](const MemberOption& option) {
      const std::string& name = option.member.name;
      const Member* member = find_member(current_members, name);
      const bool may_vote = current_members.empty() || (member != nullptr && member->is_voter);
      return !(is_own && name == local_node_.name) && context_.nodes.is_removable(name) &&
             !(keeps_voters && may_vote);
    });
    return options;
  };
  // A removable node never gains a vote, and loses it as soon as the others form a group that is as large as
  // the present one, or as their number allows.
  std::vector<MemberOption> options = exclude_removable_nodes(/*keeps_voters=*/false);
  std::vector<Member> members = plan_members(current_members, role, options);
  const std::size_t min_copy_count =
      std::min({context_.domains.get_replica_count(), count_copies(current_members),
                std::max<std::size_t>(context_.nodes.get_permanent_node_count(), 2)});
  const bool is_complete =
      is_valid_group(members, role) && count_copies(members) >= min_copy_count &&
      (count_voters(members) > 1 || context_.config.nodes.size() == 1 || context_.config.replica_count == 1);
  if (is_own) monitor_options(options, is_complete ? members : std::vector{options.back().member});
  if (!is_complete && options.size() < all_options.size()) {
    options = exclude_removable_nodes(/*keeps_voters=*/true);
    members = plan_members(current_members, role, options);
    if (is_own) monitor_options(options, {options.back().member});
  }

  const auto is_undecided = [&](const Member& member) {
    const Peer& peer = context_.peers.get_peer(member.name);
    return (is_own || member.is_voter) && !context_.peers.is_responsive(peer) &&
           !context_.peers.is_silent(peer);
  };
  const bool regains_vote = is_own && !current_members.empty() && members[kOwnerSlot].is_voter &&
                            !current_members[kOwnerSlot].is_voter &&
                            context_.nodes.is_removable(local_node_.name);
  if (regains_vote) members = renew_originals(current_members);
  const bool is_selected = is_valid_group(members, role) && std::ranges::none_of(members, is_undecided) &&
                           (is_own || compute_group_cost(members) < compute_group_cost(current_members));
  if (is_own) own_members_ = is_selected ? members : std::vector<Member>{};
  return is_selected ? std::optional{members} : std::nullopt;
}

std::vector<Member> MemberSelector::renew_originals(std::vector<Member> members) const {
  for (Member& member : members) {
    const Peer& peer = context_.peers.get_peer(member.name);
    if (context_.peers.is_usable(peer)) member.original = peer.get_incarnation();
  }
  return members;
}

}  // namespace hst::replication
