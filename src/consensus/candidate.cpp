#include "consensus/candidate.h"

#include <algorithm>

namespace hst::replication {

Candidate::Candidate(ConsensusContext& context, Group& group, Term term)
    : context_(context),
      group_(group),
      replica_(group.get_replica()),
      term_(term),
      best_progress_(replica_.get_progress()) {
  replica_.promise_term(term);
}

void Candidate::discard_vote(std::size_t slot) {
  voters_[slot] = {};
  integrities_[slot].reset();
  request_timer_ = {};
}

void Candidate::run_update(const SyncedState&) {
  if (!request_timer_.poll_due(context_.schedule)) return;
  for (std::size_t slot = 0; slot < group_.get_member_count(); ++slot) {
    if (slot == group_.get_local_slot() || voters_[slot] != Incarnation{}) continue;
    context_.disk_witness.send_evidence(group_.get_member(slot), group_.get_generation());
    context_.peers.send_message(group_.get_member(slot),
                                VoteRequest{replica_.get_header(), term_, replica_.get_progress()});
  }
}

void Candidate::handle_vote(std::size_t slot, const Vote& vote, bool is_rolled_back) {
  if (vote.term != term_) return;
  if (vote.progress.get_rank() > best_progress_.get_rank()) {
    // The entries in a gap may be committed.
    if (!vote.suffix || replica_.has_gap_before(vote.suffix->term, vote.suffix->first_index)) return;
    OwnedSuffix suffix = copy_suffix(*vote.suffix);
    // A copy that ends before a decided entry is stale, however it ranks: this node's own is damaged.
    if (replica_.can_accept_suffix(suffix)) {
      best_progress_ = vote.progress;
      best_suffix_ = std::move(suffix);
    }
  }
  voters_[slot] = group_.get_member(slot).get_incarnation();
  voter_progress_[slot] = vote.progress;
  integrities_[slot] =
      is_rolled_back ? std::max(vote.integrity, CopyIntegrity::kPossiblyLost) : vote.integrity;
}

bool Candidate::poll_victory(const SyncedState& synced) {
  // A candidate whose disk is slow or has failed can win without its own vote.
  if (synced.promised_term == term_) {
    voters_[*group_.get_local_slot()] = context_.incarnation;
    integrities_[*group_.get_local_slot()] = group_.get_vote_integrity(context_.disk_witness);
  }
  if (!group_.is_quorum(voters_)) return false;
  if (best_suffix_) replica_.accept_suffix(std::move(*best_suffix_));
  // A lost term may have replaced them. A fence or seal would then give a wrong offset, a record would repeat
  // an order, and a change of members would hide the loss behind intact copies.
  if (!has_every_commit()) replica_.mark_undecided_entries_unconfirmed(term_);
  replica_.accept_term(term_);
  group_.renew_copy(has_every_commit() ? CopyIntegrity::kIntact : CopyIntegrity::kPossiblyLost);
  return true;
}

bool Candidate::has_every_commit() const {
  const std::vector<Member>& members = group_.get_generation().members;
  Supporters other_originals{};
  bool has_intact_voter = false;
  for (std::size_t slot = 0; slot < members.size(); ++slot) {
    if (integrities_[slot] != CopyIntegrity::kIntact) {
      other_originals[slot] = members[slot].original;
    } else if (members[slot].is_voter) {
      has_intact_voter = true;
    }
  }
  return has_intact_voter && !is_quorum(members, other_originals);
}

}  // namespace hst::replication
