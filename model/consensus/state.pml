/* Bounds, rules and state. */

#ifndef ELECTION_COUNT
#define ELECTION_COUNT 1
#endif
#ifndef RECORD_COUNT
#define RECORD_COUNT 1
#endif
#ifndef HAS_RESTARTS
#define HAS_RESTARTS 0
#endif
#ifndef HAS_CLONE
#define HAS_CLONE 0
#endif
#ifndef HAS_ABSENT_MEMBER
#define HAS_ABSENT_MEMBER 0  /* If 1, the last slot has no original: the owner had never heard from its node. */
#endif
#ifndef IS_SEQUENTIAL
#define IS_SEQUENTIAL 0  /* If 1, a leader's messages are lost once the next campaign has begun. */
#endif
#define MAX_LENGTH (RECORD_COUNT + 1)
#define FOR_EACH_INDEX for (index : 0 .. MAX_LENGTH - 1)

mtype:variant = { Unmodified,
  MutantMajorityOfAnyProcesses,  /* HAS_CLONE=1 */
  MutantMatchLengthBySlot,  /* RECORD_COUNT=2 HAS_CLONE=1 IS_SEQUENTIAL=1 */
  MutantGrantTermTwice,  /* ELECTION_COUNT=2 */
  MutantCloneLeadsFirstTerm,
  MutantAcceptStaleTerm,
  MutantLeadWithoutAdopting,
  MutantRankByLength,  /* ELECTION_COUNT=2 IS_SEQUENTIAL=1 */
  MutantRankByLastEntry,  /* ELECTION_COUNT=3 IS_SEQUENTIAL=1 */
  MutantLogTermBeforeCatchUp,  /* ELECTION_COUNT=2 RECORD_COUNT=2 IS_SEQUENTIAL=1 */
  MutantVoteBeforeSync,  /* HAS_RESTARTS=1 HAS_CLONE=1 */
  MutantAcknowledgeBeforeSync,  /* HAS_RESTARTS=1 IS_SEQUENTIAL=1 */
  MutantDeletedLogVotesAsEmpty,  /* HAS_RESTARTS=1 IS_SEQUENTIAL=1 */
  MutantAppendAfterFence,
  MutantAppendWithoutSequenceNumber,
  MutantAnswerFromUncommittedFence,
  WitnessCommitAfterAllRestarted,  /* HAS_RESTARTS=1 HAS_CLONE=1 */
  WitnessOwnerAppendsAgain,
  WitnessFenceIsOverwritten  /* ELECTION_COUNT=2 */
}
#include "variant.pml"

#define Fence 255  /* Any other value of an entry is the sequence number of an owner's record, from 1. */

typedef Log {
  byte log_term;  /* Of the last leader whose whole adopted log this one contains. */
  byte length;
  byte entry_term[MAX_LENGTH];
  byte value[MAX_LENGTH]
}
#define LAST(log, field) (log.length == 0 -> 0 : log.field[log.length - 1])

/* Processes 0 to 2 fill the three slots. Process `Clone` also claims slot 0, with an earlier copy of that disk or
   an empty one. If process 0 takes no further step, that is a restart with an old or empty disk. */
#define SLOT_COUNT 3
#define Clone 3
#define PROCESS_COUNT 4
byte promised_term[PROCESS_COUNT];
Log disk[PROCESS_COUNT];
bool is_original[PROCESS_COUNT];

/* A candidate and then a leader. It is not tied to a member and never steps down, so it also stands for its
   delayed messages, and for an owner whose own disk has failed. Leader 0 is the owner in the first term. */
typedef Leader {
  byte term;
  bool is_elected;
  byte adopted_length;
  /* Each slot's reply, and the part of it that an original sent: 1 for a vote; after the election, the
     length that the slot has synced. */
  byte reply[SLOT_COUNT];
  byte original_reply[SLOT_COUNT]
}
Leader leaders[ELECTION_COUNT + 1];
Log leader_logs[ELECTION_COUNT + 1];  /* Until the election, the best log of a voter. */

byte current_leader;  /* Advances only with IS_SEQUENTIAL. */

Log committed;  /* The longest prefix that any leader has committed. */
Log empty_log;
byte index, end_index, match_length;  /* Temporaries, zero between steps. */

inline copy_log(destination, source) {
  destination.log_term = source.log_term;
  destination.length = source.length;
  FOR_EACH_INDEX {
    destination.entry_term[index] = source.entry_term[index];
    destination.value[index] = source.value[index]
  }
}

inline truncate_log(truncated, new_length) {
  truncated.length = new_length;
  for (index : new_length .. MAX_LENGTH - 1) {
    truncated.entry_term[index] = 0;
    truncated.value[index] = 0
  }
}

inline append_entry(extended, new_term, new_value) {
  end_index = extended.length;
  extended.entry_term[end_index] = new_term;
  extended.value[end_index] = new_value;
  extended.length++
}

/* Merges equivalent states: an acknowledgement of a committed prefix has no further effect. */
#define IS_COMMITTED(log, prefix_length) \
  (prefix_length == 0 || log.value[prefix_length - 1] == committed.value[prefix_length - 1])
inline clear_dead_replies() {
  for (end_index : 0 .. ELECTION_COUNT) {
    for (index : 0 .. SLOT_COUNT - 1) {
      match_length = leaders[end_index].reply[index];
      if
      :: leaders[end_index].is_elected && IS_COMMITTED(leader_logs[end_index], match_length) ->
        leaders[end_index].reply[index] = 0;
        leaders[end_index].original_reply[index] = 0
      :: else
      fi
    }
  }
}

#define STEP(transition) d_step { transition; index = 0; end_index = 0; match_length = 0 }
