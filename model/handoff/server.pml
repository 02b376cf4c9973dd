/* The owner, source and target roles. Each epoch has one process for each role. */

#define SOURCE source_epoch[epoch]

/* P3: at most one epoch accepts data. */
inline activate_epoch(activated_epoch) {
  FOR_EACH_EPOCH(index) { assert(phase[index] != Active) }
  index = 0;
  phase[activated_epoch] = Active
}

/* Only the delivery log outlives a record. */
inline end_epoch(ended_epoch) {
  phase[ended_epoch] = Ended;
  read_offset[ended_epoch] = 0;
  is_fenced[ended_epoch] = false
}

proctype run_owner(byte epoch) {
end:
  do
  :: STEP(  /* Consume the next byte, whether the client sent it or a former owner forwarded it. */
      (phase[epoch] == Active || (IS(MutantDeliverWhileFrozen) && phase[epoch] == Frozen)) &&
          !has_unsynced_byte[epoch] && read_offset[epoch] < BYTE_COUNT ->
      assert(read_offset[epoch] == placed_count);  /* P1: no gap and no duplicate. */
      read_offset[epoch]++;
      has_unsynced_byte[epoch] = true
    )
  :: STEP(  /* Sync the log. The application settles what it read even after the record has ended. */
      has_unsynced_byte[epoch] ->
      assert(client_phase != Resolved);  /* P2: nothing follows the final offset. */
      placed_count++;
      log_offset[epoch] = placed_count;
      has_unsynced_byte[epoch] = false
    )
  :: STEP(
      sent[epoch].fence && phase[epoch] != Ended && !is_fenced[epoch] ->
      if
      :: phase[epoch] == Reserved -> decide_abort(epoch); end_epoch(epoch)
      :: phase[epoch] == Active -> end_epoch(epoch)
      :: else -> is_fenced[epoch] = true
      fi
    )
  :: STEP(  /* The process crashes, the liveness timeout expires or the application closes. */
      has_faults && phase[epoch] != Absent && phase[epoch] != Ended ->
      sent[epoch].aborted = sent[epoch].aborted || (IS(MutantExpiryIsVote) && phase[epoch] == CommitVoted);
      may_have_failed = true;
      end_epoch(epoch)
    )
  :: STEP(  /* A crash also loses the unsynced byte. */
      has_faults && phase[epoch] == Ended && has_unsynced_byte[epoch] -> has_unsynced_byte[epoch] = false
    )
  :: STEP(  /* Start an attempt. An earlier owner's attempt may still be settling. */
      last_epoch < MAX_EPOCH &&
          ((phase[epoch] == Active && (last_epoch == epoch || attempt[last_epoch] == Idle)) ||
           (IS(MutantAttemptBeforeOutcome) && phase[epoch] == Frozen)) ->
      last_epoch++;
      source_epoch[last_epoch] = epoch;
      attempt[last_epoch] = Offered;
      sent[last_epoch].offer = true
    )
  od
}

inline resume_source() {
  if
  :: phase[SOURCE] == Frozen && (!is_fenced[SOURCE] || IS(MutantResumeAfterFence)) -> activate_epoch(SOURCE)
  :: phase[SOURCE] != Frozen
  :: else -> end_epoch(SOURCE)
  fi;
  attempt[epoch] = Idle
}

proctype run_source(byte epoch) {
end:
  do
  :: STEP(  /* A crash or an expiry also loses the attempt. The next incarnation never votes on it. */
      has_faults && attempt[epoch] != Idle && phase[SOURCE] == Ended -> attempt[epoch] = Idle
    )
  :: STEP(
      attempt[epoch] == Offered && sent[epoch].accepted ->
      attempt[epoch] = Preparing;
      sent[epoch].prepare = true
    )
  :: STEP(  /* Freeze. */
      attempt[epoch] == Preparing && phase[SOURCE] != Ended &&
          (sent[epoch].ready || IS(MutantStateWithoutConsent)) ->
      phase[SOURCE] = Frozen;
      attempt[epoch] = Provisional;
      sent[epoch].state = true;
      sent[epoch].cutover_offset = read_offset[SOURCE]
    )
  :: STEP(  /* The last batch has committed. */
      attempt[epoch] == Provisional && phase[SOURCE] != Ended &&
          (!has_unsynced_byte[SOURCE] || IS(MutantCommitBeforeSettling)) ->
      attempt[epoch] = Transferred;
      sent[epoch].is_state_committed = true
    )
  :: STEP(  /* A timeout, a cancellation or a broken peer link before STATE. */
      attempt[epoch] == Offered || attempt[epoch] == Preparing ->
      decide_abort(epoch);
      attempt[epoch] = Idle
    )
  :: STEP(  /* The same, or a refusal, after a provisional STATE. */
      attempt[epoch] == Provisional ->
      WITNESS(WitnessSourceAbortsAfterEarlyVote, sent[epoch].commit_vote);
      decide_abort(epoch);
      resume_source()
    )
  :: STEP(  /* The same after the last commit. A fenced source votes too. */
      attempt[epoch] == Transferred ->
      attempt[epoch] = AbortVoted;
      sent[epoch].abort_vote = true
    )
  :: STEP(
      (attempt[epoch] == Transferred && sent[epoch].commit_vote) ||
          (attempt[epoch] == AbortVoted &&
           (sent[epoch].committed || (IS(MutantSourceVotesTwice) && sent[epoch].commit_vote))) ->
      decide_commit(epoch);
      attempt[epoch] = Idle;
      end_epoch(SOURCE)
    )
  :: STEP(
      attempt[epoch] >= Transferred && (sent[epoch].aborted || IS(MutantResumeOnTimeout)) ->
      WITNESS(WitnessAbortOverridesCommitVote, sent[epoch].commit_vote);
      WITNESS(WitnessSourceResumesAfterRefusedState,
              sent[epoch].is_state_invalid && phase[SOURCE] == Frozen && !is_fenced[SOURCE]);
      resume_source()
    )
  od
}

proctype run_target(byte epoch) {
end:
  do
  :: STEP(  /* The peer link delivers OFFER at most once. */
      sent[epoch].offer && (phase[epoch] == Absent || (IS(MutantResentOffer) && has_faults && phase[epoch] == Ended)) ->
      phase[epoch] = Reserved;
      sent[epoch].accepted = true
    )
  :: STEP(  /* Until it votes, the target may abort alone: on a refusal, a timeout or the source's vote. */
      sent[epoch].offer && (phase[epoch] == Absent || phase[epoch] == Reserved ||
                            (IS(MutantTargetVotesTwice) && phase[epoch] == CommitVoted && sent[epoch].abort_vote)) ->
      decide_abort(epoch);
      end_epoch(epoch)
    )
  :: STEP(  /* The application rejects STATE, which leaves the target only the previous step. */
      phase[epoch] == Reserved && sent[epoch].state && !sent[epoch].is_state_invalid ->
      sent[epoch].is_state_invalid = true
    )
  :: STEP(
      phase[epoch] == Reserved && sent[epoch].state &&
          (!sent[epoch].is_state_invalid || IS(MutantVoteBeforeValidation)) ->
      phase[epoch] = CommitVoted;
      read_offset[epoch] = sent[epoch].cutover_offset;
      sent[epoch].commit_vote = true
    )
  :: STEP(
      phase[epoch] == CommitVoted && (sent[epoch].committed || IS(MutantActivateOnOwnVote)) ->
      if
      :: !is_fenced[epoch] || IS(MutantActivateAfterFence) ->
        activate_epoch(epoch);
        WITNESS(WitnessThreeOverlappingHops, SOURCE == 3 && source_epoch[SOURCE] == 2 && phase[1] == Frozen);
        WITNESS(WitnessCommitAfterAbortedAttempt, phase[epoch - 1] == CommitVoted);
        WITNESS(WitnessCommitOverridesAbortVote, sent[epoch].abort_vote);
        WITNESS(WitnessActivationAfterSourceCrash, epoch == 2 && phase[1] == Ended && may_have_failed)
      :: else -> end_epoch(epoch)
      fi
    )
  :: STEP(phase[epoch] == CommitVoted && sent[epoch].aborted -> end_epoch(epoch))
  :: STEP(  /* The client reports that the source of a provisional STATE is lost. This is not a vote. */
      phase[epoch] == CommitVoted && !sent[epoch].is_state_committed && phase[SOURCE] == Ended -> end_epoch(epoch)
    )
  :: STEP(
      IS(MutantRestartIsVote) && phase[epoch] == Ended && sent[epoch].abort_vote && !sent[epoch].aborted ->
      decide_abort(epoch)
    )
  od
}
