// Makes this node the one successor of a fenced ownership (docs/internals/replication.md, "Resumes").
#pragma once

#include <map>
#include <set>

#include "log_group/log_owner.h"

namespace hst::replication {

// Each request takes the next step that the committed table allows. While the result is pending, notices make
// the Endpoint repeat the request, so an attempt ends when the requests stop.
class ResumeCoordinator {
 public:
  ResumeCoordinator(GroupContext& context, LogRegistry& registry, const LogOwner& owner)
      : context_(context), registry_(registry), owner_(owner) {}

  ResumeResult request_resume(const ResumeRequest& request);
  // Fences the successor that `query` names.
  SuccessorReply make_reply(const SuccessorQuery& query);
  void handle_query(Peer& sender, const SuccessorQuery& query);
  void handle_reply(const SuccessorReply& reply);
  void run_update();

 private:
  struct Attempt {
    TimePoint start_time;
    TimePoint deadline;        // Of the next notice, or of the attempt if the last notice caused no request.
    bool is_retry_due = true;  // There has been no request since the last notice.
    std::optional<Successor> earlier_successor;  // With the newest group that is known for it.
    std::optional<bool> is_replaceable;          // The answer about `earlier_successor`.
  };

  ResumeResult advance_attempt(const ResumeRequest& request, Attempt& attempt);
  ResumeResult claim_ownership(const ResumeRequest& request, Attempt& attempt, HeldLog& log,
                               const OwnershipRow& row);
  // Whether `successor` was fenced before its activation. Empty while that is pending.
  std::optional<bool> fence_successor(const OwnershipId& predecessor, const Successor& successor,
                                      Attempt& attempt);
  void set_deadline(const OwnershipId& predecessor, Attempt& attempt, TimePoint deadline);

  GroupContext& context_;
  LogRegistry& registry_;
  const LogOwner& owner_;
  std::map<OwnershipId, Attempt> attempts_;  // By predecessor.
  std::set<std::pair<TimePoint, OwnershipId>> deadlines_;
};

}  // namespace hst::replication
