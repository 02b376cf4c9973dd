#include "log_group/candidate_ring.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>

#include "storage/encoding.h"

namespace hst::replication {
namespace {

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

CandidateRing::CandidateRing(const std::vector<LogNode>& nodes) : ring_(build_ring(nodes)) {
  absl::flat_hash_map<std::string_view, std::size_t> domains;
  for (const LogNode* node : ring_) {
    indexes_.emplace(node->name, domain_indexes_.size());
    domain_indexes_.push_back(domains.try_emplace(node->failure_domain, domains.size()).first->second);
  }
  domain_count_ = domains.size();
}

std::size_t CandidateRing::find_index(const std::string& name) const {
  const auto entry = indexes_.find(name);
  return entry == indexes_.end() ? ring_.size() : entry->second;
}

std::vector<const LogNode*> CandidateRing::rank_candidates(const std::string& owner_name,
                                                           std::size_t max_count) const {
  return rank_from(find_index(owner_name), max_count);
}

std::vector<const LogNode*> CandidateRing::rank_from(std::size_t owner_index, std::size_t max_count) const {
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
  while (candidates.size() < std::min(max_count, ring_.size() - (has_owner ? 1 : 0))) {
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

std::vector<std::string> CandidateRing::list_possible_owners(const std::string& name) const {
  std::vector<std::string> names;
  const std::size_t candidate_index = find_index(name);
  if (candidate_index == ring_.size()) return names;
  for (std::size_t index = 0; index < ring_.size(); ++index) {
    if (std::ranges::count(rank_from(index, kMaxCandidateCount), ring_[candidate_index]) > 0)
      names.push_back(ring_[index]->name);
  }
  return names;
}

}  // namespace hst::replication
