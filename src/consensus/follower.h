// The role that votes and acknowledges. Both wait for the disk, and are repeated after a reconnection.
#pragma once

#include "consensus/group.h"
#include "consensus/replica_writer.h"

namespace hst::replication {

class Follower {
 public:
  // `leader` leads the replica's promised term, or has its vote for that term. Zero if it is unknown.
  Follower(ConsensusContext& context, Group& group, Incarnation leader)
      : context_(context), group_(group), leader_(leader) {}

  Incarnation get_leader() const { return leader_; }
  bool has_accepted_append() const { return stream_id_ != Append::kRelayed; }
  // Null if the leader is unknown.
  Peer* find_leader_peer() const;
  // Also probes the leader, so that a later call can find it silent.
  bool check_leader_lost(Duration min_silence);

  void handle_vote_request(const VoteRequest& request);
  // Call it for each Append from the leader.
  void handle_stream_id(std::uint64_t stream_id);
  void handle_reconnection(const Peer& peer);
  void run_update(const SyncedState& synced);

 private:
  void send_vote(Peer& candidate);

  ConsensusContext& context_;
  Group& group_;
  Incarnation leader_;
  std::optional<Progress> candidate_progress_;
  bool is_vote_sent_ = false;
  std::uint64_t stream_id_ = Append::kRelayed;
  std::uint64_t acknowledged_index_ = 0;
};

}  // namespace hst::replication
