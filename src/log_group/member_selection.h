// Which nodes should hold a log (docs/internals/replication.md, "Member selection").
#pragma once

#include <vector>

#include "log_group/candidate_ring.h"
#include "log_group/group_context.h"
#include "log_group/group_planner.h"
#include "log_group/slow_member_detector.h"

namespace hst::replication {

// As in CandidateRing, for a single query.
std::vector<LogNode> rank_candidates(const std::vector<LogNode>& nodes, const std::string& owner_name);
std::vector<std::string> list_possible_owners(const std::vector<LogNode>& nodes, const std::string& name);

enum class OwnerRole : std::uint8_t {
  kVoter,     // This process owns the log.
  kNonVoter,  // Likewise, but it votes only if too few other nodes are serving.
  kAbsent,    // The log is sealed, or its owner is silent. The owner's node keeps the first slot.
};

class MemberSelector {
 public:
  MemberSelector(GroupContext& context, const SlowMemberDetector& slow_members)
      : context_(context), slow_members_(slow_members) {}

  // Call it after each change of the configured nodes.
  void handle_node_change();
  const LogNode& get_local_node() const { return local_node_; }
  const CandidateRing& get_ring() const { return ring_; }
  const std::vector<LogNode>& get_candidates() const { return candidates_; }
  // The last result for this node's own log. Empty if there was none.
  const std::vector<Member>& get_own_members() const { return own_members_; }
  // The best members for the generation after one with `current_members`, which are empty for a new log.
  // There is no result while one of them has neither answered nor timed out, or if they would have no quorum
  // that spans failure domains. For its own log, the node calls it in every tick, which monitors the nodes on
  // which the result depends.
  std::optional<std::vector<Member>> select_members(const std::vector<Member>& current_members,
                                                    OwnerRole role);
  // The same voters, with their running processes as the originals. That needs no controller.
  std::vector<Member> renew_originals(std::vector<Member> members) const;

 private:
  // `member` is null unless the node is in the group.
  MemberOption make_option(const LogNode& node, const Member* member, OwnerRole role) const;
  // In order of preference. Unless the owner is absent, this node is the first.
  std::vector<MemberOption> list_options(const std::vector<Member>& current_members, OwnerRole role) const;
  std::vector<Member> plan_members(const std::vector<Member>& current_members, OwnerRole role,
                                   const std::vector<MemberOption>& options) const;
  bool is_valid_group(const std::vector<Member>& members, OwnerRole role) const;
  auto compute_group_cost(const std::vector<Member>& members) const;
  void monitor_options(const std::vector<MemberOption>& options, const std::vector<Member>& members);

  GroupContext& context_;
  const SlowMemberDetector& slow_members_;
  LogNode local_node_;
  CandidateRing ring_;
  std::vector<LogNode> candidates_;
  std::vector<Member> own_members_;
};

}  // namespace hst::replication
