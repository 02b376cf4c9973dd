// The role that collects votes for one term, and the best copy of the log with them.
#pragma once

#include "consensus/leader.h"

namespace hst::replication {

class Candidate {
 public:
  // Promises `term`.
  Candidate(ConsensusContext& context, Group& group, Term term);

  void discard_vote(std::size_t slot);
  void handle_vote(std::size_t slot, const Vote& vote, bool is_rolled_back);
  // Returns whether a quorum has voted. The replica has then accepted the term, with the best copy's entries.
  bool poll_victory(const SyncedState& synced);
  // Repeats the requests, because a member that lacks the generation cannot vote until a relay has arrived.
  void run_update(const SyncedState& synced);

  const VoterProgress& get_voter_progress() const { return voter_progress_; }

 private:
  // Whether each possible quorum has a member that has voted with an intact copy.
  bool has_every_commit() const;

  ConsensusContext& context_;
  Group& group_;
  Replica& replica_;
  Term term_;
  BackoffTimer request_timer_;
  Supporters voters_{};
  VoterProgress voter_progress_;
  std::array<std::optional<CopyIntegrity>, kMaxMemberCount> integrities_;
  Progress best_progress_;
  std::optional<OwnedSuffix> best_suffix_;  // Empty while this node's copy is the best.
};

}  // namespace hst::replication
