/* The client. Its possible owners are `owner_epoch` and, if it is not zero, `pending_epoch`. */

/* A PREPARE for a later epoch from the same owner implies that the pending attempt aborted. */
inline handle_prepare() {
  if
  :: pending_epoch != 0 -> decide_abort(pending_epoch)
  :: else
  fi;
  prepared_epoch = epoch;
  pending_epoch = epoch;
  sent[epoch].ready = true
}

proctype run_voter(byte epoch) {
end:
  do
  :: STEP(
      sent[epoch].prepare && SOURCE == owner_epoch && epoch > prepared_epoch &&
          (client_phase == Connected || IS(MutantConsentAfterFence)) ->
      handle_prepare()
    )
  :: STEP(  /* The client's vote is always the second, so it decides. */
      (pending_epoch == epoch || (IS(MutantClientVotesTwice) && prepared_epoch == epoch && owner_epoch != epoch)) &&
          (sent[epoch].committed ||
           (sent[epoch].commit_vote && client_phase == Connected &&
            (sent[epoch].is_state_committed || IS(MutantClientSecondsEarlyVote)))) ->
      decide_commit(epoch);
      saved_offset = (IS(MutantCommitWithoutOffset) -> saved_offset : sent[epoch].cutover_offset);
      owner_epoch = epoch;
      pending_epoch = 0
    )
  :: STEP(
      pending_epoch == epoch && (sent[epoch].aborted || sent[epoch].abort_vote || IS(MutantClientVotesOnTimeout)) ->
      decide_abort(epoch);
      pending_epoch = 0
    )
  od
}

#define ACKNOWLEDGED_OFFSET \
  (IS(MutantAcknowledgeBeforeSync) -> read_offset[owner_epoch] : log_offset[owner_epoch])
/* The client chooses whom to query when it gives up. */
#define IS_TARGET_QUERIED (pending_epoch != 0 && (client_phase == Connected || sent[pending_epoch].fence))
/* A status reply or a server's CLOSE. Once true it stays true with the same offset, so a delayed answer is the
   same as a fresh one. */
#define HAS_ANSWER(epoch) \
  ((phase[epoch] == Ended || is_fenced[epoch]) && (!has_unsynced_byte[epoch] || IS(MutantAnswerBeforeSettling)))
#define FINAL_OFFSET MAX(saved_offset, MAX(log_offset[owner_epoch], log_offset[pending_epoch]))

proctype run_client() {
end:
  do
  :: STEP(
      client_phase == Connected && saved_offset < ACKNOWLEDGED_OFFSET ->
      saved_offset++;
      assert(saved_offset <= placed_count)  /* P2: an acknowledged byte is saved. */
    )
  :: STEP(  /* The client times out or closes the connection. */
      has_faults && client_phase == Connected ->
      client_phase = Fencing;
      may_have_failed = true;
      sent[owner_epoch].fence = true;
      sent[pending_epoch].fence = (pending_epoch != 0)
    )
  :: STEP(  /* No possible owner is left. This needs no fence if every one of them has ended by itself. */
      client_phase != Resolved && HAS_ANSWER(owner_epoch) &&
          (!IS_TARGET_QUERIED || HAS_ANSWER(pending_epoch) || IS(MutantAskOnlyCurrentOwner)) ->
      client_phase = Resolved;
      assert(FINAL_OFFSET == placed_count);  /* P2: the final offset is exact. */
      WITNESS(WitnessFinalOffsetExceedsSavedOffset, FINAL_OFFSET > saved_offset)
    )
  od
}
