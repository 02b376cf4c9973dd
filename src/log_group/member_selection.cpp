#include "log_group/member_selection.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>

#include "storage/format.h"

namespace hst::replication {
namespace {

// It bounds the links of a node whose preferred members are all down.
constexpr std::size_t kMaxCandidateCount = 16;

// Orders names pseudorandomly, so that a drain of consecutive names does not move all their memberships to
// the same few nodes.
using RingKey = std::pair<std::uint64_t, std::string_view>;
RingKey make_ring_key(std::string_view name) { return {storage::compute_checksum(to_bytes(name)), name}; }

// Each stride visits all `domain_count` domains. Odd ones share neither their first nor their second step,
// and two below half of the count cannot return to a domain within two steps.
std::vector<std::size_t> list_strides(std::size_t domain_count) {
  std::vector<std::size_t> strides{1};
  for (std::size_t stride = 3; 2 * stride < domain_count; stride += 2) {
    if (std::gcd(stride, domain_count) == 1) strides.push_back(stride);
  }
  return strides;
}

// Spreads each failure domain evenly around a ring. The nodes at one angle are from different domains. Each
// angle visits them with another stride, so that the clients of a lost domain resume in many others.
std::vector<const LogNode*> build_ring(const std::vector<LogNode>& nodes) {
  std::map<RingKey, std::map<RingKey, const LogNode*>> domains;
  for (const LogNode& node : nodes)
    domains[make_ring_key(node.failure_domain)][make_ring_key(node.name)] = &node;
  std::map<double, std::vector<const LogNode*>> nodes_by_angle;
  for (const auto& [domain, members] : domains) {
    double position = 0.5;
    for (const auto& [key, node] : members)
      nodes_by_angle[position++ / static_cast<double>(members.size())].push_back(node);
  }
  std::vector<const LogNode*> ring;
  std::size_t angle_index = 0;
  for (const auto& [angle, tied_nodes] : nodes_by_angle) {
    const std::vector<std::size_t> strides = list_strides(tied_nodes.size());
    const std::size_t stride = strides[angle_index++ % strides.size()];
    for (std::size_t step = 0; step < tied_nodes.size(); ++step)
      ring.push_back(tied_nodes[step * stride % tied_nodes.size()]);
  }
  return ring;
}

class CandidateRing {
 public:
  explicit CandidateRing(const std::vector<LogNode>& nodes) : ring_(build_ring(nodes)) {
    std::map<std::string_view, std::size_t> indexes;
    for (const LogNode* node : ring_)
      domain_indexes_.push_back(indexes.try_emplace(node->failure_domain, indexes.size()).first->second);
    domain_count_ = indexes.size();
  }

  const std::vector<const LogNode*>& get_nodes() const { return ring_; }

  // `owner_index` is an index of get_nodes(), or its size for an owner that is not among them.
  std::vector<const LogNode*> rank_candidates(std::size_t owner_index) const {
    std::vector<std::uint8_t> counts(domain_count_);
    std::vector<bool> is_taken(ring_.size());
    std::size_t used_domain_count = 0;
    const auto take_node = [&](std::size_t index) {
      is_taken[index] = true;
      if (counts[domain_indexes_[index]]++ == 0) ++used_domain_count;
    };
    const bool has_owner = owner_index < ring_.size();
    if (has_owner) take_node(owner_index);
    // The list includes a second domain even if all its nodes are draining.
    const auto make_key = [&](bool is_draining, std::uint8_t count) {
      return std::tuple(used_domain_count == 1 && count > 0, is_draining, count);
    };
    std::vector<const LogNode*> candidates;
    while (candidates.size() < std::min(kMaxCandidateCount, ring_.size() - (has_owner ? 1 : 0))) {
      const auto min_key = make_key(false, used_domain_count < domain_count_ ? 0 : std::ranges::min(counts));
      auto best_key = std::tuple(true, true, std::uint8_t{UINT8_MAX});
      std::size_t best_index = 0;
      for (std::size_t step = 0; step < ring_.size() && best_key > min_key; ++step) {
        const std::size_t index = (owner_index + step) % ring_.size();
        const auto key = make_key(ring_[index]->is_draining, counts[domain_indexes_[index]]);
        if (is_taken[index] || key >= best_key) continue;
        best_key = key;
        best_index = index;
      }
      take_node(best_index);
      candidates.push_back(ring_[best_index]);
    }
    return candidates;
  }

 private:
  std::vector<const LogNode*> ring_;
  std::vector<std::size_t> domain_indexes_;  // For each of `ring_`.
  std::size_t domain_count_ = 0;
};

}  // namespace

std::vector<LogNode> rank_candidates(const std::vector<LogNode>& nodes, const std::string& owner_name) {
  const CandidateRing ring(nodes);
  const auto owner = std::ranges::find(ring.get_nodes(), owner_name, &LogNode::name);
  std::vector<LogNode> candidates;
  for (const LogNode* node : ring.rank_candidates(static_cast<std::size_t>(owner - ring.get_nodes().begin())))
    candidates.push_back(*node);
  return candidates;
}

std::vector<std::string> list_possible_owners(const std::vector<LogNode>& nodes, const std::string& name) {
  const CandidateRing ring(nodes);
  std::vector<std::string> names;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (std::ranges::count(ring.rank_candidates(index), name, &LogNode::name) > 0)
      names.push_back(ring.get_nodes()[index]->name);
  }
  return names;
}

void MemberSelector::handle_node_change() {
  const ReplicatedLogConfig& config = context_.config;
  if (const LogNode* node = context_.nodes.find_node(config.node_name)) local_node_ = *node;
  candidates_ = rank_candidates(config.nodes, config.node_name);
  partner_names_ = list_possible_owners(config.nodes, config.node_name);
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
  if (node.is_draining || health.state == LogNodeState::kDraining)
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
