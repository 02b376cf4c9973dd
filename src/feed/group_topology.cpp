#include "feed/group_topology.h"

#include <algorithm>

#include "replication/member_selection.h"

namespace hst::feed {

GroupTopology::GroupTopology(const std::vector<FeedNode>& nodes, std::size_t replica_count)
    : quorum_size_(std::min(replica_count, nodes.size()) / 2 + 1) {
  for (const FeedNode& node : nodes) {
    nodes_.push_back(
        {.name = node.name, .failure_domain = node.failure_domain, .is_draining = node.has_drain_mark});
    has_unknown_domain_ |= node.failure_domain.empty();
  }
  domains_ = storage::FailureDomains(nodes_, replica_count);
}

bool GroupTopology::can_commit(const std::set<std::string>& names, const std::set<std::string>& drained_names,
                               const std::string& member_name, bool requires_two_domains) const {
  if (names.size() < quorum_size_) return false;
  return std::ranges::any_of(nodes_, [&](const LogNode& owner) {
    if (!names.contains(owner.name) || drained_names.contains(owner.name)) return false;
    if (has_unknown_domain_) return true;
    std::vector<std::string> members;
    for (const LogNode& node : list_possible_members(owner)) {
      if (names.contains(node.name)) members.push_back(node.name);
    }
    if (members.size() < quorum_size_ || std::ranges::count(members, member_name) == 0) return false;
    return !requires_two_domains || domains_.count_domains(members) > 1 ||
           !domains_.find_surplus_voter(members);
  });
}

const std::vector<LogNode>& GroupTopology::list_possible_members(const LogNode& owner) const {
  std::vector<LogNode>& members = possible_members_[owner.name];
  if (members.empty()) {
    members = replication::rank_candidates(nodes_, owner.name);
    members.push_back(owner);
  }
  return members;
}

}  // namespace hst::feed
