#include "feed/group_topology.h"

#include <algorithm>

#include "log_group/member_selection.h"

namespace hst::feed {
namespace {

// replication::plan_group() gives one failure domain at most as many votes as all others together.
std::size_t count_min_voters(const std::vector<FeedNode>& nodes, std::size_t replica_count) {
  std::map<std::string_view, std::size_t> domain_sizes;
  std::size_t max_domain_size = 0;
  for (const FeedNode& node : nodes)
    max_domain_size = std::max(max_domain_size, ++domain_sizes[node.failure_domain]);
  const std::size_t member_count = std::min(replica_count, nodes.size());
  if (domain_sizes.size() < 2 || member_count < 2) return member_count;
  const std::size_t min_other_count = member_count - std::min(max_domain_size, member_count - 1);
  return std::min(member_count, 2 * min_other_count);
}

}  // namespace

GroupTopology::GroupTopology(const std::vector<FeedNode>& nodes, std::size_t replica_count)
    : quorum_size_(count_min_voters(nodes, replica_count) / 2 + 1) {
  for (const FeedNode& node : nodes) {
    nodes_.push_back(
        {.name = node.name, .failure_domain = node.failure_domain, .is_draining = node.has_drain_mark});
    names_.push_back(node.name);
    has_unknown_domain_ |= node.failure_domain.empty();
  }
  domains_ = storage::FailureDomains(nodes_, replica_count);
}

bool GroupTopology::includes_quorum(storage::NodeNames names, bool requires_two_domains) const {
  if (names.size() < quorum_size_) return false;
  return has_unknown_domain_ || !requires_two_domains || domains_.count_domains(names) > 1 ||
         !domains_.find_surplus_voter(names);
}

bool GroupTopology::can_commit(const HolderPredicate& predicate, const std::set<std::string>& drained_names,
                               const std::string& member_name, bool requires_two_domains) const {
  const auto can_group_commit = [&](const std::string& owner_name, const std::vector<std::string>& names) {
    if (drained_names.contains(owner_name) || !predicate(owner_name, owner_name)) return false;
    std::vector<std::string> members;
    std::ranges::copy_if(names, std::back_inserter(members),
                         [&](const std::string& name) { return predicate(owner_name, name); });
    return includes_quorum(members, requires_two_domains);
  };
  if (has_unknown_domain_)
    return std::ranges::any_of(names_,
                               [&](const std::string& name) { return can_group_commit(name, names_); });
  return std::ranges::any_of(list_possible_groups(member_name),
                             [&](const auto& group) { return can_group_commit(group.first, group.second); });
}

const GroupTopology::Groups& GroupTopology::list_possible_groups(const std::string& member_name) const {
  Groups& groups = possible_groups_[member_name];
  if (!groups.empty()) return groups;
  std::vector<std::string> owner_names = replication::list_possible_owners(nodes_, member_name);
  owner_names.push_back(member_name);
  for (const std::string& owner_name : owner_names) {
    std::vector<std::string>& names = groups[owner_name] = {owner_name};
    for (const LogNode& node : replication::rank_candidates(nodes_, owner_name)) names.push_back(node.name);
  }
  return groups;
}

}  // namespace hst::feed
