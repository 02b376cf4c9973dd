#include "log_group/member_selection.h"

#include <algorithm>

namespace hst::replication {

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
  partner_names_ = ring_.list_possible_owners(config.node_name);
  for (const LogNode& node : candidates_) partner_names_.push_back(node.name);
  std::ranges::sort(partner_names_);
  partner_names_.erase(std::ranges::unique(partner_names_).begin(), partner_names_.end());
}

// A node that has not been asked yet counts as serving, so that it gets asked.
Suitability MemberSelector::get_suitability(const LogNode& node, const Peer& peer, bool is_member) const {
  using enum Suitability;
  const NodeHealth health = context_.peers.is_responsive(peer) ? peer.get_health() : NodeHealth{};
  if (context_.peers.is_silent(peer) || health.is_disk_failed) return is_member ? kUnusableMember : kUnusable;
  // A stopping node waits only for the groups that it is in already.
  if (health.state == LogNodeState::kStopping) return is_member ? kStoppingMember : kUnusable;
  if (node.is_draining || health.state == LogNodeState::kDraining || slow_members_.is_slow(node.name))
    return is_member ? kDrainingMember : kDraining;
  return kServing;
}

std::vector<MemberOption> MemberSelector::list_options(const std::vector<Member>& current_members) const {
  std::vector<MemberOption> options{{{local_node_.name, local_node_.public_address, context_.incarnation}}};
  const auto add_option = [&](const LogNode& node) {
    const Peer& peer = context_.peers.get_peer(node.name);
    const bool is_member = std::ranges::count(current_members, node.name, &Member::name) > 0;
    options.push_back(
        {{node.name, node.public_address, peer.get_incarnation()}, get_suitability(node, peer, is_member)});
  };
  for (const LogNode& node : candidates_) add_option(node);
  for (const Member& member : current_members) {
    if (member.name == local_node_.name || std::ranges::count(candidates_, member.name, &LogNode::name) > 0)
      continue;
    if (const LogNode* node = context_.nodes.find_node(member.name)) add_option(*node);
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

// A process that has stopped never forms a quorum of originals again. As a voter, it would only block the
// group after a restart of another one. An odd number of voters keeps its quorum size without it.
void MemberSelector::exclude_stopped_voter(const std::vector<Member>& current_members,
                                           std::vector<Member>& members) const {
  const std::size_t voter_count = count_voters(members);
  if (voter_count == 1 || voter_count % 2 == 0) return;
  for (Member& member : std::span(members).subspan(1)) {
    const Peer& stopped_peer = context_.peers.get_peer(member.name);
    if (!member.is_voter || !stopped_peer.is_stopping() || !context_.nodes.is_removable(member.name))
      continue;
    const auto current_member = std::ranges::find(current_members, member.name, &Member::name);
    const bool is_excluded = current_member != current_members.end() && !current_member->is_voter;
    // While another voter stops too or has just crashed, the logs still need this one.
    const auto is_running = [&](const Member& other) {
      if (&other == &member || !other.is_voter) return true;
      Peer& peer = context_.peers.get_peer(other.name);
      if (!context_.peers.is_usable(peer) || peer.is_stopping()) return false;
      if (&peer == &context_.peers.get_local_peer() ||
          peer.get_receive_time() > stopped_peer.get_receive_time())
        return true;
      context_.peers.probe_peer(peer);
      context_.schedule.request_tick_at(context_.schedule.get_time() + PeerTable::kProbeInterval);
      return false;
    };
    if (!is_excluded && !std::ranges::all_of(members, is_running)) continue;
    member.is_voter = false;
    return;
  }
}

std::optional<std::vector<Member>> MemberSelector::select_members(const std::vector<Member>& current_members,
                                                                  bool should_owner_vote) {
  std::vector<MemberOption> options = list_options(current_members);
  const auto plan_members = [&] {
    const std::vector<Member> members = plan_group(context_.domains, options);
    return should_owner_vote ? members
                             : plan_group_without_owner(context_.domains, options).value_or(members);
  };
  const auto undoes_drain = [&](const std::vector<Member>& members) {
    return adds_dependence_on_removable_nodes(context_.nodes, context_.domains, current_members, members);
  };
  // The whole cluster may be stopping. After its start, each log needs all of its voters, so no removable
  // node becomes one.
  const bool has_stopped_member = std::ranges::any_of(current_members, [&](const Member& member) {
    return context_.peers.get_peer(member.name).is_stopping() && !context_.nodes.is_removable(member.name);
  });
  std::vector<Member> members = plan_members();
  if (has_stopped_member || undoes_drain(members)) {
    for (MemberOption& option : std::span(options).subspan(1)) {
      const auto member = std::ranges::find(current_members, option.member.name, &Member::name);
      const bool is_voter = member != current_members.end() && member->is_voter;
      if (!is_voter && context_.nodes.is_removable(option.member.name))
        option.suitability = Suitability::kUnusable;
    }
    members = plan_members();
  }
  // Nor does a removable owner regain its vote in place of the stopped member.
  if (has_stopped_member && members[kOwnerSlot].is_voter && !current_members[kOwnerSlot].is_voter &&
      local_node_.is_draining && !local_node_.keeps_logs) {
    members = current_members;
  }
  exclude_stopped_voter(current_members, members);
  const bool is_valid = !can_domain_commit_alone(context_.domains, members) && !undoes_drain(members);
  monitor_options(options, is_valid ? members : std::vector{options.back().member});

  Supporters usable_members{};
  for (std::size_t slot = 0; slot < members.size(); ++slot) {
    const Peer& peer = context_.peers.get_peer(members[slot].name);
    if (!context_.peers.is_responsive(peer) && !context_.peers.is_silent(peer)) return std::nullopt;
    if (context_.peers.is_usable(peer)) usable_members[slot] = peer.get_incarnation();
  }
  if (!is_valid || !is_quorum(members, usable_members)) return std::nullopt;
  return members;
}

}  // namespace hst::replication
