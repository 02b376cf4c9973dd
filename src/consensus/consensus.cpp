#include "consensus/consensus.h"

#include <fmt/core.h>

#include "hst/events.h"

namespace hst::replication {

Consensus::Consensus(ConsensusContext& context, Replica replica)
    : context_(context),
      group_(context.peers, std::move(replica)),
      replica_(group_.get_replica()),
      role_(std::in_place_type<Follower>, context, group_,
            replica_.get_promised_term() == kFirstTerm ? group_.get_generation().log : Incarnation{}) {}

bool Consensus::may_lack_entries() const {
  const auto* follower = std::get_if<Follower>(&role_);
  return replica_.get_state().integrity != CopyIntegrity::kIntact &&
         (find_leader() != nullptr || (follower != nullptr && follower->has_accepted_append()));
}

void Consensus::lead_first_term() { role_.emplace<Leader>(context_, group_, VoterProgress{}); }

void Consensus::force_quorum(const std::vector<std::string>& running_nodes) {
  group_.force_quorum(running_nodes);
  if (find_leader() && group_.get_member_count() > 1) step_down();
}

// The later term releases the followers.
void Consensus::step_down() {
  become_follower(replica_.get_promised_term() + 1, {});
  context_.schedule.request_update();
}

void Consensus::become_follower(Term term, Incarnation leader) {
  // A later term may have fenced their ownerships, and the copies that show it may be lost.
  if (find_leader()) replica_.discard_uncommitted_entries();
  replica_.promise_term(term);
  role_.emplace<Follower>(context_, group_, leader);
  pre_vote_.reset();
}

bool Consensus::is_obsolete(Term append_term) const {
  const Term term = replica_.get_promised_term();
  return append_term < term || (append_term == term && find_leader());
}

void Consensus::handle_append(Peer& sender, const Append& append) {
  const Term term = append.suffix.term;
  const bool is_from_leader = append.stream_id != Append::kRelayed;
  if (is_obsolete(term)) {
    if (is_from_leader)
      context_.peers.send_message(sender, Rejection{append.header, replica_.get_promised_term()});
    return;
  }
  const Incarnation leader = is_from_leader ? sender.get_incarnation() : Incarnation{};
  if (term > replica_.get_promised_term() || !find_follower() ||
      (is_from_leader && find_follower()->get_leader() != leader)) {
    become_follower(term, leader);
  }
  OwnedSuffix suffix = copy_suffix(append.suffix);
  if (!replica_.can_accept_suffix(suffix)) {
    if (!is_from_leader) return;
    return context_.peers.send_message(
        sender, GapReport{append.header, term, append.stream_id, replica_.get_progress()});
  }
  replica_.accept_suffix(std::move(suffix));
  replica_.advance_commit_index(append.commit_index);
  if (is_from_leader) {
    replica_.set_replicated_index(append.commit_index - std::min(append.commit_index, append.unsynced_count));
    group_.renew_copy(append.integrity);
    find_follower()->handle_stream_id(append.stream_id);
  }
}

void Consensus::handle_message(std::size_t slot, const Acknowledgement& acknowledgement) {
  rollback_detector_.handle_acknowledgement(slot, group_.get_member(slot).get_incarnation(), acknowledgement);
  if (Leader* leader = find_leader()) leader->handle_acknowledgement(slot, acknowledgement);
}

void Consensus::observe_progress(std::size_t slot, const Progress& progress) {
  const Incarnation process = group_.get_member(slot).get_incarnation();
  // An original forgets nothing, even if its clone has acknowledged more.
  if (process != group_.get_generation().members[slot].original)
    rollback_detector_.handle_progress(slot, process, progress);
}

void Consensus::handle_message(std::size_t slot, const GapReport& report) {
  if (Leader* leader = find_leader()) leader->handle_gap_report(slot, report);
}

void Consensus::handle_message(std::size_t, const Rejection& rejection) {
  const Term term = replica_.get_promised_term();
  if (rejection.promised_term > term) {
    become_follower(rejection.promised_term, {});
  } else if (rejection.promised_term == term && std::holds_alternative<Candidate>(role_)) {
    // The member may have voted for another process of this node. The later term releases the other voters.
    become_follower(term + 1, {});
  }
}

void Consensus::handle_message(std::size_t slot, const Poll& poll) {
  // The entries that the member lacks may make its election unnecessary, so they precede the reply.
  catch_up_member(slot, poll.progress);
  if (!poll.min_silence) return;
  const bool is_granted = should_grant_pre_vote(slot, poll);
  // It gets the state first. A refusal would tell it that its leader is reachable.
  if (is_granted && must_refuse_candidate(poll.progress)) return refuse_candidate(poll.highest_term);
  // The candidate passes it on to the other voters, ahead of its request.
  context_.disk_witness.send_evidence(group_.get_member(slot), group_.get_generation());
  context_.peers.send_message(group_.get_member(slot), PollReply{poll.header, replica_.get_progress(),
                                                                 replica_.get_promised_term(), is_granted});
}

bool Consensus::must_refuse_candidate(const Progress& progress) const {
  return progress.get_rank() < replica_.get_progress().get_rank() && replica_.is_state_needed(progress);
}

void Consensus::refuse_candidate(Term term) {
  if (term > replica_.get_promised_term()) become_follower(term, {});
  refused_term_ = std::max(refused_term_, term);
}

bool Consensus::should_grant_pre_vote(std::size_t slot, const Poll& poll) {
  const Term term = replica_.get_promised_term();
  if (poll.min_silence == 0s || poll.highest_term > term || get_term_slot(term) == slot) return true;
  Follower* follower = find_follower();
  return follower ? follower->check_leader_lost(*poll.min_silence) : !find_leader();
}

void Consensus::catch_up_member(std::size_t slot, const Progress& progress) {
  observe_progress(slot, progress);
  const bool is_behind = std::pair(progress.generation, progress.commit_index) <
                         std::pair(group_.get_generation().number, replica_.get_commit_index());
  Peer& peer = group_.get_member(slot);
  if (Leader* leader = find_leader()) {
    leader->probe_member(slot);
  } else if (is_behind && replica_.get_state().accepted_term >= kFirstTerm &&
             !context_.peers.has_large_backlog(peer)) {
    if (!replica_.is_state_needed(progress)) {
      context_.peers.send_message(peer, replica_.make_append(progress, Append::kRelayed));
    } else if (progress.generation < group_.get_generation().number || must_refuse_candidate(progress)) {
      group_.request_state(slot);
      context_.schedule.request_update();
    }
  }
}

void Consensus::finish_transfer(std::size_t slot) {
  if (Leader* leader = find_leader()) {
    leader->finish_transfer(slot);
  } else if (replica_.get_state().accepted_term >= kFirstTerm) {
    context_.peers.send_message(group_.get_member(slot), replica_.make_transfer_end(Append::kRelayed));
  }
}

// A suffix of such a term that starts after a gap ranks above this copy.
bool Consensus::should_install_state(const Append& append) const {
  return !is_obsolete(append.suffix.term) &&
         replica_.has_gap_before(append.suffix.term, append.suffix.first_index);
}

void Consensus::handle_message(std::size_t slot, const PollReply& reply) {
  observe_progress(slot, reply.progress);
  if (pre_vote_) pre_vote_->handle_reply(group_, slot, reply);
  if (reply.progress.generation < group_.get_generation().number) catch_up_member(slot, reply.progress);
}

void Consensus::handle_message(std::size_t slot, const VoteRequest& request) {
  if (request.term >= replica_.get_promised_term() && must_refuse_candidate(request.progress))
    return refuse_candidate(request.term);
  Peer& candidate = group_.get_member(slot);
  if (request.term > replica_.get_promised_term()) become_follower(request.term, candidate.get_incarnation());
  Follower* follower = find_follower();
  if (request.term == replica_.get_promised_term() && follower &&
      follower->get_leader() == candidate.get_incarnation()) {
    follower->handle_vote_request(request);
  } else {
    context_.peers.send_message(candidate, Rejection{request.header, replica_.get_promised_term()});
  }
}

void Consensus::handle_message(std::size_t slot, const Vote& vote) {
  observe_progress(slot, vote.progress);
  if (auto* candidate = std::get_if<Candidate>(&role_))
    candidate->handle_vote(
        slot, vote, rollback_detector_.is_rolled_back(slot, group_.get_member(slot).get_incarnation()));
}

void Consensus::handle_reconnection(std::size_t slot) {
  std::visit(Overloaded{
                 [&](Follower& follower) { follower.handle_reconnection(group_.get_member(slot)); },
                 [&](Candidate& candidate) { candidate.discard_vote(slot); },
                 [&](Leader& leader) { leader.restart_stream(slot); },
             },
             role_);
}

bool Consensus::has_restarted_voter() const {
  for (std::size_t slot = 0; slot < group_.get_member_count(); ++slot) {
    const Member& member = group_.get_generation().members[slot];
    const Incarnation incarnation = group_.get_member(slot).get_incarnation();
    if (member.is_in_quorums() && incarnation != member.original &&
        incarnation != campaign_incarnations_[slot])
      return true;
  }
  return false;
}

void Consensus::update_role(const SyncedState& synced) {
  advance_election(synced);
  // Restarted voters may have lost a later term with their disks, and only an election examines their copies.
  if (find_leader() && has_restarted_voter()) step_down();
}

void Consensus::advance_election(const SyncedState& synced) {
  // No other member may have a reason to campaign.
  if (Follower* follower = find_follower(); follower && !campaign_silence_ &&
                                            refused_term_ > replica_.get_state().accepted_term &&
                                            follower->check_leader_lost(Schedule::kTickInterval)) {
    campaign(Schedule::kTickInterval);
  }
  const std::optional<Duration> min_silence = std::exchange(campaign_silence_, std::nullopt);
  if (!min_silence || !find_follower() || !group_.get_local_slot()) {
    pre_vote_.reset();
  } else if (!pre_vote_) {
    pre_vote_.emplace();
  }
  if (const auto term = pre_vote_ ? pre_vote_->poll_term(context_, group_, *min_silence) : std::nullopt) {
    pre_vote_.reset();
    role_.emplace<Candidate>(context_, group_, *term);
    for (std::size_t slot = 0; slot < group_.get_member_count(); ++slot)
      campaign_incarnations_[slot] = group_.get_member(slot).get_incarnation();
  }

  auto* candidate = std::get_if<Candidate>(&role_);
  if (!candidate || !candidate->poll_victory(synced)) return;
  role_.emplace<Leader>(context_, group_, VoterProgress(candidate->get_voter_progress()));
  rollback_detector_ = {};  // The election has renewed the copies, or has recorded their loss.
  ++context_.election_count;
  context_.report_event(
      group_.get_generation().log,
      fmt::format("this node leads term {} of generation {} of the log of {}", replica_.get_promised_term(),
                  group_.get_generation().number, group_.get_generation().get_owner_name()));
  context_.schedule.request_update();
}

void Consensus::send_messages(const SyncedState& synced) {
  std::visit([&](auto& role) { role.run_update(synced); }, role_);
}

}  // namespace hst::replication
