// A member's side of a takeover (docs/internals/protocol.md, "Takeovers").
#pragma once

#include <absl/container/btree_map.h>

#include "replication/resume_coordinator.h"

namespace hst::replication {

// Each request takes the next step that the committed table allows. The requester repeats its requests, so
// nothing here has a timer.
class TakeoverCoordinator {
 public:
  TakeoverCoordinator(GroupContext& context, LogRegistry& registry, ResumeCoordinator& resumes)
      : context_(context), registry_(registry), resumes_(resumes) {}

  TakeoverResult request_takeover(const TakeoverRequest& request);
  void handle_query(Peer& sender, const TakeoverQuery& query);
  void handle_reply(const TakeoverReply& reply);
  void run_tick();

 private:
  // Empty if `successor` was fenced before its activation.
  std::optional<TakeoverResult> fence_successor(const OwnershipId& predecessor, const Successor& successor);
  TakeoverReply make_reply(const SuccessorQuery& query);

  GroupContext& context_;
  LogRegistry& registry_;
  ResumeCoordinator& resumes_;
  absl::btree_map<OwnershipId, TakeoverReply> replies_;  // The latest for each predecessor.
  TimePoint expiry_time_;                                // Of all replies.
};

}  // namespace hst::replication
