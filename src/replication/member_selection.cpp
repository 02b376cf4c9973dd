#include "replication/member_selection.h"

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

}  // namespace

std::vector<LogNode> rank_candidates(const std::vector<LogNode>& nodes, const std::string& owner_name) {
  std::vector<const LogNode*> ring = build_ring(nodes);
  std::map<std::string_view, std::size_t> domain_counts;
  if (const auto owner = std::ranges::find(ring, owner_name, &LogNode::name); owner != ring.end()) {
    ++domain_counts[(*owner)->failure_domain];
    std::rotate(ring.begin(), owner + 1, ring.end());
    ring.pop_back();
  }
  std::vector<LogNode> candidates;
  while (!ring.empty() && candidates.size() < kMaxCandidateCount) {
    const auto best = std::ranges::min_element(ring, {}, [&](const LogNode* node) {
      const auto count = domain_counts.find(node->failure_domain);
      return std::pair(node->is_draining, count == domain_counts.end() ? 0 : count->second);
    });
    ++domain_counts[(*best)->failure_domain];
    candidates.push_back(**best);
    ring.erase(best);
  }
  return candidates;
}

void MemberSelector::handle_node_change() {
  const ReplicatedLogConfig& config = context_.config;
  const auto local_node = std::ranges::find(config.nodes, config.node_name, &LogNode::name);
  if (local_node != config.nodes.end()) local_node_ = *local_node;
  candidates_ = rank_candidates(config.nodes, config.node_name);
  candidate_peers_.clear();
  for (const LogNode& node : candidates_) candidate_peers_.push_back(&context_.peers.get_peer(node.name));
}

// The nodes of a large cluster do not start within member_timeout of each other. Substitutes for the late
// ones would cost each node a dozen links and several generations.
bool MemberSelector::may_be_starting(const Peer& peer) const {
  constexpr Duration kNodeStartTime = 30ms;  // On a machine that starts many nodes.
  return peer.get_incarnation() == Incarnation{} &&
         context_.schedule.get_running_time() < std::ssize(context_.config.nodes) * kNodeStartTime;
}

// A node that has not been asked yet counts as serving, so that it gets asked.
MemberSelector::Option MemberSelector::make_option(const LogNode& node, Peer& peer,
                                                   const std::vector<Member>& current_members) const {
  Option option{&node, &peer, std::ranges::count(current_members, node.name, &Member::name) > 0};
  const NodeHealth health = context_.peers.is_responsive(peer) ? peer.get_health() : NodeHealth{};
  if ((context_.peers.is_silent(peer) && !may_be_starting(peer)) || health.is_disk_failed) {
    option.suitability = Suitability::kUnusable;
  } else if (health.state == LogNodeState::kStopping) {
    // A stopping node waits only for the groups that it is in already.
    option.suitability = option.is_member ? Suitability::kStopping : Suitability::kUnusable;
  } else if (node.is_draining || health.state == LogNodeState::kDraining) {
    option.suitability = Suitability::kDraining;
  }
  return option;
}

std::vector<MemberSelector::Option> MemberSelector::list_options(
    const std::vector<Member>& current_members) const {
  std::vector<Option> options;
  for (std::size_t index = 0; index < candidates_.size(); ++index)
    options.push_back(make_option(candidates_[index], *candidate_peers_[index], current_members));
  const std::vector<LogNode>& nodes = context_.config.nodes;
  for (const Member& member : current_members) {
    if (member.name == local_node_.name || std::ranges::count(candidates_, member.name, &LogNode::name) > 0)
      continue;
    const auto node = std::ranges::find(nodes, member.name, &LogNode::name);
    if (node != nodes.end())
      options.push_back(make_option(*node, context_.peers.get_peer(node->name), current_members));
  }
  return options;
}

std::vector<std::size_t> MemberSelector::select_options(const std::vector<Option>& options) const {
  std::vector<std::size_t> selection;
  std::vector<std::string_view> domains{local_node_.failure_domain};
  const auto get_cost = [&](std::size_t index) {
    const Option& option = options[index];
    // Serving nodes regain their ranks, which keeps the load balanced. Among others a change gains nothing.
    const bool is_needless_change = option.suitability != Suitability::kServing && !option.is_member;
    return std::tuple(std::ranges::count(selection, index), option.suitability, is_needless_change,
                      std::ranges::count(domains, option.node->failure_domain));
  };
  while (selection.size() < std::min(context_.config.replica_count - 1, options.size())) {
    std::size_t best_index = 0;
    for (std::size_t index = 1; index < options.size(); ++index) {
      if (get_cost(index) < get_cost(best_index)) best_index = index;
    }
    selection.push_back(best_index);
    domains.emplace_back(options[best_index].node->failure_domain);
  }
  std::ranges::sort(selection);
  return selection;
}

void MemberSelector::monitor_options(const std::vector<Option>& options,
                                     const std::vector<std::size_t>& selection) {
  std::size_t end_index = 0;
  for (const std::size_t index : selection) {
    end_index =
        std::max(end_index, options[index].suitability == Suitability::kServing ? index + 1 : options.size());
  }
  // Each unusable node adds two spare ones, so that a run of failed nodes costs few timeouts.
  for (std::size_t index = 0; index < std::min(end_index, options.size()); ++index) {
    context_.peers.monitor_peer(*options[index].peer);
    if (options[index].suitability == Suitability::kUnusable) end_index += 2;
  }
}

std::optional<std::vector<Member>> MemberSelector::select_members(
    const std::vector<Member>& current_members) {
  const std::vector<Option> options = list_options(current_members);
  const std::vector<std::size_t> selection = select_options(options);
  monitor_options(options, selection);

  const PeerTable& peers = context_.peers;
  std::vector<Member> members;
  Supporters usable_members{};
  const auto add_member = [&](const LogNode& node, const Peer& peer) {
    if (peers.is_usable(peer)) usable_members[members.size()] = peer.get_incarnation();
    members.push_back({node.name, node.public_address, peer.get_incarnation()});
  };
  add_member(local_node_, peers.get_local_peer());
  for (const std::size_t index : selection) {
    const Option& option = options[index];
    if (!peers.is_responsive(*option.peer) && !peers.is_silent(*option.peer)) return std::nullopt;
    add_member(*option.node, *option.peer);
  }
  if (!is_quorum(members, usable_members)) return std::nullopt;
  return members;
}

}  // namespace hst::replication
