#pragma once

#include <map>
#include <set>

#include "hst/feed_client.h"
#include "storage/failure_domains.h"

namespace hst::feed {

// Which nodes can form a log group, by the rules of member selection.
class GroupTopology {
 public:
  GroupTopology() = default;
  GroupTopology(const std::vector<FeedNode>& nodes, std::size_t replica_count);

  // Whether `names`, without any other node, can commit to a log that `member_name` holds. `drained_names`
  // can be members of it, but not its owner.
  // `requires_two_domains` is false for older nodes, which also commit within one failure domain.
  bool can_commit(const std::set<std::string>& names, const std::set<std::string>& drained_names,
                  const std::string& member_name, bool requires_two_domains) const;

 private:
  // The owner, and the nodes among which it selects its members.
  const std::vector<LogNode>& list_possible_members(const LogNode& owner) const;

  std::vector<LogNode> nodes_;
  std::size_t quorum_size_ = 1;
  storage::FailureDomains domains_;
  bool has_unknown_domain_ = false;
  mutable std::map<std::string, std::vector<LogNode>> possible_members_;  // A cache, by owner.
};

}  // namespace hst::feed
