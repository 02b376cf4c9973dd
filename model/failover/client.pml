/* The client. Its possible owners are the epochs whose tickets it holds. */

#define CAN_SEND (IS_OWNER && (LOG.is_activated || IS(MutantOutputBeforeActivation)))
#define SENT_OFFSET (IS(MutantReplyBeforeCommit) -> SERVER.read_offset : LOG.end_offset)

inline drop_earlier_tickets() {
  for (index : 1 .. epoch - 1) { has_ticket[index] = false }
}

/* The client's reactions to the packets of one epoch. */
proctype run_channel(byte epoch) {
end:
  do
  :: STEP(  /* PREPARE and READY. */
      client_phase == Connected && owner_epoch == epoch && CAN_SEND && SERVER.target != 0 &&
          attempt[SERVER.target] == Undecided ->
      attempt[SERVER.target] = Consented;
      has_ticket[SERVER.target] = true
    )
  :: STEP(has_ticket[epoch] && attempt[epoch] == Aborted -> has_ticket[epoch] = false)
  :: STEP(
      client_phase == Connected && owner_epoch == SERVER.predecessor && attempt[epoch] == Committed ->
      has_ticket[owner_epoch] = !IS(MutantDropTicketOnOutcome);
      owner_epoch = epoch
    )
  :: STEP(  /* Any output proves that the activation is committed. */
      CAN_SEND && ((client_phase == Connected && owner_epoch == epoch) ||
                   (client_phase == Resuming && SERVER.is_resume && epoch > owner_epoch && has_ticket[epoch])) ->
      assert(SERVER.output_offset <= reply_count);  /* P1: no reply is lost. */
      client_phase = Connected;
      owner_epoch = epoch;
      drop_earlier_tickets()
    )
  :: STEP(client_phase == Connected && owner_epoch == epoch && CAN_SEND && reply_count < SENT_OFFSET -> reply_count++)
  od
}

#define IS_QUERIED(epoch) (has_ticket[epoch] && (epoch <= owner_epoch || !IS(MutantFenceOnlyCurrentOwner)))

/* Takes effect only if every possible owner's log has committed a fence. */
inline resolve_final_offset() {
  client_phase = Resolved;
  FOR_EACH_EPOCH {
    client_phase = (IS_QUERIED(index) && !logs[index].is_fenced -> Fencing : client_phase);
    if
    :: IS_QUERIED(index) && (logs[index].is_activated || IS(MutantResumeFromUnactivatedEpoch)) &&
           (best_epoch == 0 || !IS(MutantResumeFromLowestEpoch)) ->
      best_epoch = index
    :: else
    fi
  }
  if
  :: client_phase == Resolved ->
    assert(logs[best_epoch].end_offset == placed_count);  /* P2: the final offset is exact. */
    assert(reply_count <= placed_count);                  /* Only a placed order has a reply. */
    WITNESS(WitnessResumeFromUnconfirmedTarget, best_epoch > owner_epoch && !servers[best_epoch].is_resume);
    owner_epoch = best_epoch
  :: else
  fi;
  best_epoch = 0
}

proctype run_client() {
  byte best_epoch;
end:
  do
  :: STEP(client_phase == Connected || client_phase == Resuming -> client_phase = Fencing)
  :: STEP(client_phase == Fencing -> resolve_final_offset())
  :: STEP(  /* A handshake and RESUME. The client may try another member without fencing the first. */
      (client_phase == Resolved || client_phase == Resuming) && last_epoch < MAX_EPOCH ->
      client_phase = Resuming;
      last_epoch++;
      has_ticket[last_epoch] = !IS(MutantForgetResumeTicket);
      servers[last_epoch].phase = ResumeReceived;
      servers[last_epoch].is_resume = true;
      servers[last_epoch].predecessor = owner_epoch
    )
  od
}
