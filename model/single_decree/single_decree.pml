/* The alternative with a single-writer log, fixed members and one Paxos instance for each fence. The decree is the
   ownership's record count, and a promise also stops the member from acknowledging that ownership's records.
   Process 3 claims slot 0 with an old or empty disk. Member replacement is a handoff to a new log. */

#ifndef BALLOT_COUNT
#define BALLOT_COUNT 2
#endif
#ifndef RECORD_COUNT
#define RECORD_COUNT 1
#endif

mtype:variant = { Unmodified,
  MutantMajorityOfAnyProcesses,
  MutantAcknowledgeAfterPromise,
  MutantIgnoreAcceptedDecree,
  MutantAnswerAfterFirstPhase,
  WitnessVoidRecordOnAllDisks,
  WitnessPlacedRecordWasNeverCommitted
}
#include "variant.pml"

typedef Member { byte record_count, promised_ballot, accepted_ballot, decree, acknowledged_count }
Member members[4];
typedef Proposer { byte reply_mask, best_ballot, decree; bool is_prepared }
Proposer proposers[BALLOT_COUNT + 1];
byte saved_count, final_count;
bool is_decided;

#define MEMBER members[process]
#define PROPOSER proposers[ballot]
#define HAS(set, process) ((set) >> (process) & 1)
/* Processes 0 to 2 are originals, so a quorum of all slots always contains a majority of originals. */
#define HAS_QUORUM(set) \
  ((HAS(set, 0) || (IS(MutantMajorityOfAnyProcesses) && HAS(set, 3))) + HAS(set, 1) + HAS(set, 2) >= 2)
#define HAS_NEXT(process) ((members[process].acknowledged_count > saved_count) << (process))

inline decide() {
  assert(PROPOSER.decree >= saved_count && (!is_decided || PROPOSER.decree == final_count));
  WITNESS(WitnessVoidRecordOnAllDisks, members[0].record_count > PROPOSER.decree &&
          members[1].record_count > PROPOSER.decree && members[2].record_count > PROPOSER.decree);
  WITNESS(WitnessPlacedRecordWasNeverCommitted,
          PROPOSER.decree > members[1].acknowledged_count && PROPOSER.decree > members[2].acknowledged_count);
  is_decided = true;
  final_count = PROPOSER.decree
}

proctype run_link(byte ballot; byte process) {
end:
  do
  :: d_step {
      !PROPOSER.is_prepared && MEMBER.promised_ballot < ballot ->
      MEMBER.promised_ballot = ballot;
      PROPOSER.reply_mask = PROPOSER.reply_mask | 1 << process;
      if
      :: MEMBER.accepted_ballot > PROPOSER.best_ballot && !IS(MutantIgnoreAcceptedDecree) ->
        PROPOSER.best_ballot = MEMBER.accepted_ballot;
        PROPOSER.decree = MEMBER.decree
      :: else -> PROPOSER.decree = (PROPOSER.best_ballot == 0 -> MAX(PROPOSER.decree, MEMBER.record_count) : PROPOSER.decree)
      fi
    }
  :: d_step {  /* The second phase also copies the records that the decree includes. */
      PROPOSER.is_prepared && MEMBER.promised_ballot <= ballot ->
      MEMBER.promised_ballot = ballot;
      MEMBER.accepted_ballot = ballot;
      MEMBER.decree = PROPOSER.decree;
      MEMBER.record_count = MAX(MEMBER.record_count, PROPOSER.decree);
      PROPOSER.reply_mask = PROPOSER.reply_mask | 1 << process
    }
  od
}

proctype run_proposer(byte ballot) {
end:
  do
  :: d_step { !PROPOSER.is_prepared && HAS_QUORUM(PROPOSER.reply_mask) -> PROPOSER.is_prepared = true; PROPOSER.reply_mask = 0 }
  :: d_step { PROPOSER.is_prepared && (HAS_QUORUM(PROPOSER.reply_mask) || IS(MutantAnswerAfterFirstPhase)) -> decide() }
  od
}

/* A member keeps appending after a promise, because the log also holds other ownerships. */
proctype run_member(byte process) {
end:
  do
  :: d_step {
      MEMBER.record_count < RECORD_COUNT ->
      MEMBER.record_count++;
      MEMBER.acknowledged_count = (MEMBER.promised_ballot == 0 || IS(MutantAcknowledgeAfterPromise) ->
                                   MEMBER.record_count : MEMBER.acknowledged_count)
    }
  od
}

init {
  byte ballot, process;
  atomic {
    for (process : 0 .. 3) { run run_member(process) }
    for (ballot : 1 .. BALLOT_COUNT) {
      run run_proposer(ballot);
      for (process : 0 .. 3) { run run_link(ballot, process) }
    }
  }
end:
  do
  :: d_step {
      HAS_QUORUM(HAS_NEXT(0) | HAS_NEXT(1) | HAS_NEXT(2) | HAS_NEXT(3)) ->
      saved_count++;
      assert(!is_decided || saved_count <= final_count)
    }
  :: d_step {
      members[3].record_count = members[0].record_count;
      members[3].promised_ballot = members[0].promised_ballot;
      members[3].accepted_ballot = members[0].accepted_ballot;
      members[3].decree = members[0].decree
    }
  :: d_step { members[3].record_count = 0; members[3].promised_ballot = 0; members[3].accepted_ballot = 0; members[3].decree = 0 }
  od
}
