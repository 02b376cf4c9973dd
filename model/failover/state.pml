/* Bounds, rules and state. Every array is indexed by epoch; index 0 means "no epoch". */

#ifndef MAX_EPOCH
#define MAX_EPOCH 3  /* Each epoch after the first is a handoff attempt or a resume. */
#endif
#ifndef ORDER_COUNT
#define ORDER_COUNT 1
#endif
#define ARRAY_SIZE (MAX_EPOCH + 1)
#define FOR_EACH_EPOCH for (index : 1 .. MAX_EPOCH)

mtype:variant = { Unmodified,
  MutantReplyBeforeCommit,
  MutantStateBeforeCommit,
  MutantOutputBeforeActivation,
  MutantActivationWithoutOutput,
  MutantActivateAfterFence,
  MutantDropTicketOnOutcome,
  MutantDropStateOnOutcome,
  MutantFenceOnlyCurrentOwner,
  MutantForgetResumeTicket,
  MutantResumeFromLowestEpoch,
  MutantResumeFromUnactivatedEpoch,
  MutantActivateBeforeResumeCommits,
  MutantReplaceUnfencedSuccessor,
  MutantReplaceActivatedSuccessor,
  MutantResumeWithoutCompare,
  MutantStaleResumeFencesSuccessor,
  WitnessResumeWhileTargetReserved,
  WitnessResumeWhileSourceFrozen,
  WitnessResumeAfterCommittedHandoff,
  WitnessResumeFromUnconfirmedTarget,
  WitnessSuccessorIsReplaced,
  WitnessResumeOfResume,
  WitnessHandoffAfterResume
}
#include "variant.pml"

/* What the log of each epoch's server has committed about that ownership. It survives every failure. */
typedef Ownership {
  bool is_activated, is_fenced;
  bool has_state;      /* The checkpoint, its changes and the output. */
  byte end_offset;     /* An order, its reply and its state change are one batch, so they share this offset. */
  byte output_offset;  /* The first reply that the log holds. */
  byte successor       /* Of the last RESUME. */
}
Ownership logs[ARRAY_SIZE];

/* Each epoch's server. A server that fails takes no further step. */
#define Absent 0
#define Reserved 1
#define CommitVoted 2
#define ResumeReceived 3
#define ResumeProposed 4
#define Active 5
#define Frozen 6
#define Ended 7
typedef Server {
  byte phase;
  byte predecessor;         /* The source of the handoff, or the ownership to resume. */
  byte expected_successor;  /* The comparand of the proposed RESUME. */
  byte begin_offset, read_offset;
  byte output_offset;       /* The first reply in the send buffer. */
  byte target;              /* Of its attempt in progress. */
  bool is_resume
}
Server servers[ARRAY_SIZE];

/* The handoff model shows that an attempt has one outcome. Each party learns of it separately. */
#define Undecided 0
#define Consented 1
#define Transferred 2
#define Committed 3
#define Aborted 4
byte attempt[ARRAY_SIZE];
byte last_epoch = 1;

#define Connected 0
#define Fencing 1
#define Resolved 2
#define Resuming 3
byte client_phase = Connected;
byte owner_epoch = 1;  /* From `Resolved` on, the ownership to resume. */
bool has_ticket[ARRAY_SIZE];
byte reply_count;

byte placed_count;  /* The orders that all logs have committed. */
byte index;         /* A loop variable, zero between steps. */

#define SERVER servers[epoch]
#define LOG logs[epoch]
#define PREDECESSOR_LOG logs[SERVER.predecessor]
#define STEP(transition) d_step { transition; index = 0 }
