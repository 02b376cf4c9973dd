// Which nodes should hold the copies of this node's log (docs/internals/replication.md, "Member selection").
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

class MemberSelector {
 public:
  MemberSelector(GroupContext& context, const SlowMemberDetector& slow_members)
      : context_(context), slow_members_(slow_members) {}

  // Call it after each change of the configured nodes.
  void handle_node_change();
  const LogNode& get_local_node() const { return local_node_; }
  const CandidateRing& get_ring() const { return ring_; }
  const std::vector<LogNode>& get_candidates() const { return candidates_; }
  // The candidates and the possible owners, in ascending order.
  const std::vector<std::string>& get_partner_names() const { return partner_names_; }
  // The best members for the next generation. Empty while one of them has neither answered nor timed out, or
  // if they would have no quorum that spans failure domains, or would newly need a drained node for it. Call
  // it in every tick: it monitors the nodes on which the result depends. The owner votes regardless of
  // `should_owner_vote` if too few other nodes are serving.
  std::optional<std::vector<Member>> select_members(const std::vector<Member>& current_members,
                                                    bool should_owner_vote);

 private:
  Suitability get_suitability(const LogNode& node, const Peer& peer, bool is_member) const;
  // This node is the first.
  std::vector<MemberOption> list_options(const std::vector<Member>& current_members) const;
  void monitor_options(const std::vector<MemberOption>& options, const std::vector<Member>& members);
  // Takes the vote from one of `members` that was drained without keeping its logs, and has stopped.
  void exclude_stopped_voter(const std::vector<Member>& current_members, std::vector<Member>& members) const;

  GroupContext& context_;
  const SlowMemberDetector& slow_members_;
  LogNode local_node_;
  CandidateRing ring_;
  std::vector<LogNode> candidates_;
  std::vector<std::string> partner_names_;
};

}  // namespace hst::replication
