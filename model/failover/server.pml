/* The servers and their logs. Each epoch has one process for each role. */

#define IS_OWNER (SERVER.phase == Active || SERVER.phase == Frozen)

/* A server is never told of a fence here, so it behaves like a paused owner that wakes at the worst time. */
proctype run_log(byte epoch) {
end:
  do
  :: STEP(
      IS_OWNER && !LOG.is_activated && (!LOG.is_fenced || IS(MutantActivateAfterFence)) ->
      assert(SERVER.begin_offset == placed_count);  /* The session's state is current. */
      LOG.is_activated = true;
      LOG.is_fenced = false;
      LOG.has_state = true;
      LOG.end_offset = SERVER.begin_offset;
      LOG.output_offset = (IS(MutantActivationWithoutOutput) -> SERVER.begin_offset : SERVER.output_offset);
      WITNESS(WitnessResumeOfResume, SERVER.is_resume && servers[SERVER.predecessor].is_resume);
      WITNESS(WitnessHandoffAfterResume, !SERVER.is_resume && servers[SERVER.predecessor].is_resume)
    )
  :: STEP(
      IS_OWNER && LOG.is_activated && !LOG.is_fenced && LOG.end_offset < SERVER.read_offset ->
      assert(LOG.end_offset == placed_count);  /* P1: no gap and no duplicate. */
      assert(client_phase != Resolved);        /* P2: nothing follows the final offset. */
      LOG.end_offset++;
      LOG.output_offset = SERVER.output_offset;
      placed_count++
    )
  :: STEP(  /* A client's query or SEAL. */
      SERVER.phase != Absent && !LOG.is_fenced -> LOG.is_fenced = true
    )
  od
}

proctype run_owner(byte epoch) {
end:
  do
  :: STEP(SERVER.phase == Active && SERVER.read_offset < ORDER_COUNT -> SERVER.read_offset++)
  :: STEP(  /* The client acknowledges a reply. */
      SERVER.phase == Active && owner_epoch == epoch && SERVER.output_offset < reply_count -> SERVER.output_offset++
    )
  :: STEP(  /* OFFER and ACCEPT. */
      SERVER.phase == Active && SERVER.target == 0 && last_epoch < MAX_EPOCH ->
      last_epoch++;
      SERVER.target = last_epoch;
      servers[last_epoch].phase = Reserved;
      servers[last_epoch].predecessor = epoch
    )
  :: STEP(  /* STATE. */
      SERVER.phase == Active && attempt[SERVER.target] == Consented &&
          ((LOG.is_activated && LOG.end_offset == SERVER.read_offset) || IS(MutantStateBeforeCommit)) ->
      SERVER.phase = Frozen;
      attempt[SERVER.target] = Transferred;
      servers[SERVER.target].begin_offset = SERVER.read_offset;
      servers[SERVER.target].read_offset = SERVER.read_offset;
      servers[SERVER.target].output_offset = SERVER.output_offset
    )
  :: STEP(IS_OWNER && attempt[SERVER.target] == Aborted -> SERVER.phase = Active; SERVER.target = 0)
  :: STEP(  /* The target has confirmed, so the source's EndRecord releases the state. */
      SERVER.phase == Frozen && attempt[SERVER.target] == Committed && !LOG.is_fenced &&
          (logs[SERVER.target].is_activated || IS(MutantDropStateOnOutcome)) ->
      SERVER.phase = Ended;
      LOG.has_state = false
    )
  od
}

proctype run_target(byte epoch) {
end:
  do
  :: STEP(SERVER.phase == Reserved && attempt[epoch] == Transferred -> SERVER.phase = CommitVoted)
  :: STEP(SERVER.phase == CommitVoted && attempt[epoch] == Transferred -> attempt[epoch] = Committed)
  :: STEP(SERVER.phase == CommitVoted && attempt[epoch] == Committed -> SERVER.phase = Active)
  :: STEP(
      (SERVER.phase == Reserved || SERVER.phase == CommitVoted) && attempt[epoch] != Committed ->
      attempt[epoch] = Aborted;
      SERVER.phase = Ended
    )
  od
}

inline restore_session() {
  assert(PREDECESSOR_LOG.has_state);
  SERVER.phase = Active;
  SERVER.expected_successor = 0;
  SERVER.begin_offset = PREDECESSOR_LOG.end_offset;
  SERVER.read_offset = PREDECESSOR_LOG.end_offset;
  SERVER.output_offset = PREDECESSOR_LOG.output_offset
}

#define SUCCESSOR PREDECESSOR_LOG.successor
#define INTERRUPTED_TARGET servers[SERVER.predecessor].target

proctype run_resume(byte epoch) {
end:
  do
  :: STEP(
      SERVER.phase == ResumeReceived && SUCCESSOR != 0 && !logs[SUCCESSOR].is_fenced &&
          (SUCCESSOR < epoch || IS(MutantStaleResumeFencesSuccessor)) ->
      /* A request that the client has abandoned ends no connection. */
      assert(has_ticket[epoch] || !has_ticket[SUCCESSOR]);
      logs[SUCCESSOR].is_fenced = true
    )
  :: STEP(
      SERVER.phase == ResumeReceived && SUCCESSOR < epoch &&
          (SUCCESSOR == 0 || ((logs[SUCCESSOR].is_fenced || IS(MutantReplaceUnfencedSuccessor)) &&
                              (!logs[SUCCESSOR].is_activated || IS(MutantReplaceActivatedSuccessor)))) ->
      SERVER.phase = ResumeProposed;
      SERVER.expected_successor = SUCCESSOR
    )
  :: STEP(SERVER.phase == ResumeProposed && IS(MutantActivateBeforeResumeCommits) -> restore_session())
  :: STEP(
      SERVER.phase == ResumeProposed && (SUCCESSOR == SERVER.expected_successor || IS(MutantResumeWithoutCompare)) ->
      WITNESS(WitnessResumeWhileTargetReserved, attempt[INTERRUPTED_TARGET] == Consented);
      WITNESS(WitnessResumeWhileSourceFrozen, attempt[INTERRUPTED_TARGET] == Transferred);
      WITNESS(WitnessResumeAfterCommittedHandoff, servers[INTERRUPTED_TARGET].phase == Active);
      WITNESS(WitnessSuccessorIsReplaced, SUCCESSOR != 0);
      SUCCESSOR = epoch;
      restore_session()
    )
  od
}
