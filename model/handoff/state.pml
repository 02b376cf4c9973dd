/* Bounds, rules and state. Every array is indexed by epoch; index 0 means "no epoch". */

#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 2
#endif
#ifndef BYTE_COUNT
#define BYTE_COUNT 1
#endif
#define MAX_EPOCH (ATTEMPT_COUNT + 1)
#define ARRAY_SIZE (MAX_EPOCH + 1)
#define FOR_EACH_EPOCH(epoch) for (epoch : 1 .. MAX_EPOCH)

mtype:variant = { Unmodified,
  MutantDeliverWhileFrozen,
  MutantCommitBeforeSettling,
  MutantClientSecondsEarlyVote,
  MutantResumeOnTimeout,
  MutantSourceVotesTwice,
  MutantTargetVotesTwice,
  MutantClientVotesTwice,
  MutantClientVotesOnTimeout,
  MutantActivateOnOwnVote,
  MutantExpiryIsVote,
  MutantRestartIsVote,
  MutantStateWithoutConsent,
  MutantAttemptBeforeOutcome,
  MutantResentOffer,
  MutantActivateAfterFence,
  MutantResumeAfterFence,
  MutantConsentAfterFence,
  MutantAnswerBeforeSettling,
  MutantAcknowledgeBeforeSync,
  MutantCommitWithoutOffset,
  MutantAskOnlyCurrentOwner,
  MutantVoteBeforeValidation,
  WitnessThreeOverlappingHops,  /* ATTEMPT_COUNT=3 */
  WitnessSourceResumesAfterRefusedState,
  WitnessCommitAfterAbortedAttempt,
  WitnessCommitOverridesAbortVote,
  WitnessAbortOverridesCommitVote,
  WitnessSourceAbortsAfterEarlyVote,
  WitnessActivationAfterSourceCrash,
  WitnessFinalOffsetExceedsSavedOffset
}
#include "variant.pml"

/* The network is the set of messages ever sent. A receiver may handle one at any later time, any number of
   times or never, which covers loss, retries, relaying, duplication, reordering, partitions and pauses. */
typedef Messages {
  bool offer, accepted, prepare, ready, state;
  bool is_state_invalid;  /* The target's application cannot restore the session from STATE. */
  bool is_state_committed;  /* STATE is not provisional, or STATE_COMMITTED has followed it. */
  bool commit_vote;  /* From the target. */
  bool abort_vote;   /* From the source, after STATE. */
  bool committed;
  bool aborted;      /* Also REFUSE. */
  bool fence;        /* A STATUS_QUERY with the fence flag, or the client's CLOSE. */
  byte cutover_offset  /* In STATE, CommitVote and Committed. */
}
Messages sent[ARRAY_SIZE];

/* The server record of each epoch. */
#define Absent 0
#define Reserved 1
#define CommitVoted 2
#define Active 3
#define Frozen 4
#define Ended 5
byte phase[ARRAY_SIZE];
byte read_offset[ARRAY_SIZE];
byte log_offset[ARRAY_SIZE];  /* Durable. Zero if the epoch delivered nothing. */
bool has_unsynced_byte[ARRAY_SIZE];
bool is_fenced[ARRAY_SIZE];

/* The source's record of the attempt that proposes each epoch. */
#define Idle 0
#define Offered 1
#define Preparing 2
#define Provisional 3
#define Transferred 4
#define AbortVoted 5
byte attempt[ARRAY_SIZE];
byte source_epoch[ARRAY_SIZE];
byte last_epoch = 1;  /* The epoch counter, which moves with the connection. */

#define Connected 0
#define Fencing 1
#define Resolved 2
byte client_phase = Connected;
byte owner_epoch = 1;
byte prepared_epoch = 1;  /* The highest that the client has consented to. */
byte pending_epoch;       /* Consented to, with the outcome unknown to the client. */
byte saved_offset;

byte placed_count;  /* The bytes in all delivery logs together. */
bool has_faults = true;
bool may_have_failed;  /* A crash, a timeout or a CLOSE may have ended the connection. */
byte index;             /* A loop variable, zero between steps. */

/* P4: an attempt has one outcome. */
inline decide_commit(epoch) {
  assert(!sent[epoch].aborted);
  assert(!sent[epoch].is_state_invalid);  /* A commit to a target without the session would drop the connection. */
  sent[epoch].committed = true
}

inline decide_abort(epoch) {
  assert(!sent[epoch].committed);
  sent[epoch].aborted = true
}

/* Merges equivalent states by clearing the values that no later step can read. */
inline clear_dead_values() {
  FOR_EACH_EPOCH(index) {
    sent[index].accepted = sent[index].accepted && attempt[index] == Offered;
    sent[index].prepare = sent[index].prepare && index > prepared_epoch;
    sent[index].ready = sent[index].ready && attempt[index] == Preparing;
    sent[index].state = sent[index].state && phase[index] == Reserved;
    sent[index].is_state_invalid = sent[index].is_state_invalid &&
                                   (attempt[index] != Idle || phase[index] != Ended);
    log_offset[index] = (index < owner_epoch -> 0 : log_offset[index]);
    if
    :: attempt[index] == Idle && !sent[index].prepare && pending_epoch != index && phase[index] >= Active ->
      sent[index].is_state_committed = false;
      sent[index].commit_vote = false;
      sent[index].abort_vote = false;
      sent[index].committed = false;
      sent[index].aborted = false;
      sent[index].cutover_offset = 0;
      source_epoch[index] = 0
    :: else
    fi
  }
  index = 0
}

/* One indivisible transition: a guard, then its effects. */
#define STEP(transition) d_step { transition; clear_dead_values() }
