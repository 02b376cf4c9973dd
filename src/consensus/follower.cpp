#include "consensus/follower.h"

namespace hst::replication {

Peer* Follower::find_leader_peer() const {
  const std::size_t slot = get_term_slot(group_.get_replica().get_promised_term());
  if (leader_ == Incarnation{} || slot >= group_.get_member_count() || slot == group_.get_local_slot()) {
    return nullptr;
  }
  return &group_.get_member(slot);
}

bool Follower::check_leader_lost(Duration min_silence) {
  Peer* peer = find_leader_peer();
  if (!peer) return true;
  context_.peers.probe_peer(*peer);
  return context_.peers.is_lost(*peer, leader_, min_silence);
}

void Follower::handle_vote_request(const VoteRequest& request) {
  candidate_progress_ = request.progress;
  const Peer* candidate = find_leader_peer();
  if (candidate && !context_.peers.has_large_backlog(*candidate)) is_vote_sent_ = false;
}

void Follower::handle_stream_id(std::uint64_t stream_id) {
  if (std::exchange(stream_id_, stream_id) != stream_id) acknowledged_index_ = 0;
}

void Follower::handle_reconnection(const Peer& peer) {
  if (&peer != find_leader_peer()) return;
  is_vote_sent_ = false;
  acknowledged_index_ = 0;
}

void Follower::run_update(const SyncedState& synced) {
  const Replica& replica = group_.get_replica();
  const Term term = replica.get_promised_term();
  Peer* leader = find_leader_peer();
  // Another process of the leader's node may campaign for the same term, and must not get this vote.
  if (!leader || leader->get_incarnation() != leader_ || !context_.peers.is_connected(*leader) ||
      synced.promised_term != term || !group_.get_local_slot()) {
    return;
  }
  if (replica.get_state().accepted_term != term) {
    if (candidate_progress_ && !std::exchange(is_vote_sent_, true)) send_vote(*leader);
  } else if (synced.accepted_term == term && synced.end_index > acknowledged_index_) {
    acknowledged_index_ = synced.end_index;
    context_.peers.send_message(*leader, Acknowledgement{replica.get_header(), term, synced.end_index});
  }
}

void Follower::send_vote(Peer& candidate) {
  const Replica& replica = group_.get_replica();
  Vote vote{replica.get_header(), replica.get_promised_term(), replica.get_progress(),
            group_.get_vote_integrity(context_.disk_witness), std::nullopt};
  if (vote.progress.get_rank() > candidate_progress_->get_rank()) {
    // Entries have been released since the request. Its repetition is refused.
    if (replica.is_state_needed(*candidate_progress_)) return;
    vote.suffix = replica.make_suffix(*candidate_progress_);
  }
  context_.peers.send_message(candidate, vote);
}

}  // namespace hst::replication
