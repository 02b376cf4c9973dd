#include "storage/failure_domains.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace hst::storage {

FailureDomains::FailureDomains(std::span<const LogNode> nodes, std::size_t replica_count)
    : replica_count_(replica_count) {
  absl::flat_hash_map<std::string_view, std::size_t> indexes;
  absl::flat_hash_set<std::size_t> serving_domains;
  domain_indexes_.reserve(nodes.size());
  for (const LogNode& node : nodes) {
    const std::size_t index = indexes.try_emplace(node.failure_domain, indexes.size()).first->second;
    domain_indexes_[node.name] = index;
    if (!node.is_draining) serving_domains.insert(index);
  }
  target_count_ = std::min(replica_count, serving_domains.size());
  is_spread_required_ = replica_count > 1 && indexes.size() > 1;
}

bool FailureDomains::share_domain(const std::string& first_name, const std::string& second_name) const {
  const auto first = domain_indexes_.find(first_name);
  const auto second = domain_indexes_.find(second_name);
  if (first == domain_indexes_.end() || second == domain_indexes_.end()) return first_name == second_name;
  return first->second == second->second;
}

std::size_t FailureDomains::count_in_domain(NodeNames names, const std::string& name) const {
  return std::ranges::count_if(names, [&](const std::string& other) { return share_domain(name, other); });
}

std::size_t FailureDomains::count_domains(NodeNames names) const {
  absl::flat_hash_set<std::size_t> domains;
  absl::flat_hash_set<std::string_view> unknown_names;
  for (const std::string& name : names) {
    if (const auto entry = domain_indexes_.find(name); entry != domain_indexes_.end()) {
      domains.insert(entry->second);
    } else {
      unknown_names.insert(name);
    }
  }
  return domains.size() + unknown_names.size();
}

std::size_t FailureDomains::count_missing_copies(NodeNames holders) const {
  return std::max(replica_count_ - std::min(replica_count_, holders.size()),
                  target_count_ - std::min(target_count_, count_domains(holders)));
}

std::optional<std::size_t> FailureDomains::select_holder(NodeNames holders, NodeNames candidates) const {
  const auto count_holders = [&](const std::string& name) { return count_in_domain(holders, name); };
  const auto best = std::ranges::min_element(candidates, {}, count_holders);
  if (best == candidates.end() || count_missing_copies(holders) == 0) return std::nullopt;
  if (holders.size() >= replica_count_ && count_holders(*best) > 0) return std::nullopt;
  return best - candidates.begin();
}

std::optional<std::size_t> FailureDomains::find_surplus_voter(NodeNames voters) const {
  for (std::size_t index = voters.size(); is_spread_required_ && index-- > 0;) {
    if (2 * count_in_domain(voters, voters[index]) > voters.size()) return index;
  }
  return std::nullopt;
}

}  // namespace hst::storage
