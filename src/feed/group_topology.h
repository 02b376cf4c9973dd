#pragma once

#include <functional>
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

  using HolderPredicate = std::function<bool(const std::string& owner_name, const std::string& holder_name)>;

  // Whether `names` include a quorum of some group, whichever candidates its owner had.
  // `requires_two_domains` is false for older nodes, which also commit within one failure domain.
  bool includes_quorum(storage::NodeNames names, bool requires_two_domains) const;
  // Whether the nodes that satisfy `predicate`, without any other, can commit to a log that `member_name`
  // holds, with the present candidates. `drained_names` can be members of it, but not its owner.
  bool can_commit(const HolderPredicate& predicate, const std::set<std::string>& drained_names,
                  const std::string& member_name, bool requires_two_domains) const;

 private:
  // By the name of each owner that can select `member_name`: that owner and its candidates.
  using Groups = std::map<std::string, std::vector<std::string>>;
  const Groups& list_possible_groups(const std::string& member_name) const;

  std::vector<LogNode> nodes_;
  std::vector<std::string> names_;
  std::size_t quorum_size_ = 1;
  storage::FailureDomains domains_;
  bool has_unknown_domain_ = false;
  mutable std::map<std::string, Groups> possible_groups_;  // A cache, by member.
};

}  // namespace hst::feed
