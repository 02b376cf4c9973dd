// One node's part in agreeing on the entries of one generation: its role, and the changes of role.
#pragma once

#include <variant>

#include "consensus/candidate.h"
#include "consensus/follower.h"
#include "consensus/leader.h"
#include "consensus/pre_vote.h"
#include "consensus/rollback_detector.h"

namespace hst::replication {

class Consensus {
 public:
  Consensus(ConsensusContext& context, Replica replica);
  Consensus(const Consensus&) = delete;
  Consensus& operator=(const Consensus&) = delete;

  Group& get_group() { return group_; }
  const Group& get_group() const { return group_; }
  // Null unless this node has that role.
  Leader* find_leader() { return std::get_if<Leader>(&role_); }
  const Leader* find_leader() const { return std::get_if<Leader>(&role_); }
  Follower* find_follower() { return std::get_if<Follower>(&role_); }
  // Whether this node is or follows a leader at whose election so many voters had lost their copies that none
  // may have had some committed entry.
  bool may_lack_entries() const;

  // Only for the owner's process, when it creates the generation.
  void lead_first_term();
  // Works towards leadership during the next update. The other members agree if their leader has been silent
  // for `min_silence`; zero preempts it.
  void campaign(Duration min_silence) { campaign_silence_ = min_silence; }
  // As in Group. A leader steps down, because only an election shows whether those members have every commit.
  void force_quorum(const std::vector<std::string>& running_nodes);

  // The messages are from the member in `slot`, and have this generation in their header.
  void handle_message(std::size_t slot, const Acknowledgement& acknowledgement);
  void handle_message(std::size_t slot, const GapReport& report);
  void handle_message(std::size_t slot, const Rejection& rejection);
  void handle_message(std::size_t slot, const Poll& poll);
  void handle_message(std::size_t slot, const PollReply& reply);
  void handle_message(std::size_t slot, const VoteRequest& request);
  void handle_message(std::size_t slot, const Vote& vote);
  // A relay may also come from a member of the previous generation.
  void handle_append(Peer& sender, const Append& append);
  void handle_reconnection(std::size_t slot);
  // Sends the member what it lacks of this generation's committed entries.
  void catch_up_member(std::size_t slot, const Progress& progress);
  // The member has been sent the last part of a state transfer, which Group::request_state() has started.
  void finish_transfer(std::size_t slot);
  // Whether `append`, which ends a state transfer within this generation, gives this node a better copy that
  // it could not get from the entries alone.
  bool should_install_state(const Append& append) const;

  // An update calls the first, then appends and writes entries, and then calls the second.
  void update_role(const SyncedState& synced);
  void send_messages(const SyncedState& synced);

 private:
  bool should_grant_pre_vote(std::size_t slot, const Poll& poll);
  // Whether a candidate with `progress` ranks lower, and needs entries that this node has released.
  bool must_refuse_candidate(const Progress& progress) const;
  void refuse_candidate(Term term);
  bool is_obsolete(Term append_term) const;
  void observe_progress(std::size_t slot, const Progress& progress);
  void step_down();
  void become_follower(Term term, Incarnation leader);
  void advance_election(const SyncedState& synced);
  // Whether a voter has restarted since this node's last campaign began.
  bool has_restarted_voter() const;

  ConsensusContext& context_;
  Group group_;
  Replica& replica_;
  std::variant<Follower, Candidate, Leader> role_;
  std::optional<Duration> campaign_silence_;
  // The highest term of a candidate that this node has refused for its gap. Until this node has accepted such
  // a term, that candidate rejects its state.
  Term refused_term_ = 0;
  Supporters campaign_incarnations_{};  // The members' processes when the last campaign began.
  RollbackDetector rollback_detector_;
  std::optional<PreVote> pre_vote_;  // Only a follower has one.
};

}  // namespace hst::replication
