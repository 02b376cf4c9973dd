/* A log as a chain of generations: member replacement, snapshots, sealing and expiry, for one ownership.
   Each generation is an instance of the consensus model. docs/model.md explains the abstraction. */

#ifndef GENERATION_COUNT
#define GENERATION_COUNT 3
#endif
#ifndef RECORD_COUNT
#define RECORD_COUNT 2  /* The first is the activation. */
#endif
#define FOR_EACH_GENERATION for (index : 0 .. GENERATION_COUNT - 1)

mtype:variant = { Unmodified,
  MutantOpenBeforeClose,
  MutantOpenOnProposedClose,
  MutantOpenOnAnyClose,
  MutantOnlyOwnerOpens,
  MutantCloseBeforeSnapshotCommits,
  MutantCloseWithStaleSnapshot,
  MutantSnapshotWithoutFence,
  MutantAppendAfterClose,
  MutantAppendAfterSeal,
  MutantFenceWithoutTombstone,
  MutantExpireBeforeNotice,
  MutantExpireWithoutHorizon,
  WitnessAnswerAfterTwoReplacements,
  WitnessReplacementAfterAbandonedOne,
  WitnessCloseCommitsAfterOwnerCrash
}
#include "variant.pml"

typedef Generation {
  /* The state machine after the committed entries. */
  byte record_count;
  bool is_fenced, is_sealed, has_horizon;
  byte successor;  /* The generation that the committed CLOSE names, or 0. */

  /* The entries that some leader has proposed for the next index. Any of them can commit at any later time, also
     after its leader has failed, and that discards the others. */
  bool has_record, has_fence, has_seal, has_expiry;

  /* The generation's own beginning. */
  byte predecessor;
  bool is_snapshot_committed;
  bool is_snapshot_current;  /* The predecessor has committed nothing since the snapshot. */
  bool has_close;            /* CLOSE with this successor is proposed in the predecessor. */
  bool is_open;              /* The members know that this CLOSE is committed. */
  bool has_lost_quorum
}
Generation generations[GENERATION_COUNT];
#define THIS generations[generation]
#define PREDECESSOR generations[THIS.predecessor]

byte last_generation;
byte owner_generation;
bool is_owner_alive = true;
bool has_ownership = true;  /* The owner has not yet been notified of the fence. */

byte placed_count;  /* The records that all generations have committed. */
bool has_final_offset, has_answer;
byte index;  /* A loop variable, zero between steps. */

#define STEP(transition) d_step { transition; index = 0 }
#define CAN_PROPOSE (THIS.is_open && !THIS.has_lost_quorum && (THIS.successor == 0 || IS(MutantAppendAfterClose)))
#define IS_WRITABLE(log) (!log.is_sealed || IS(MutantAppendAfterSeal))
#define CAN_OWNER_PROPOSE (is_owner_alive && owner_generation == generation && CAN_PROPOSE && IS_WRITABLE(THIS))

inline discard_proposals(decided) {
  generations[decided].has_record = false;
  generations[decided].has_fence = false;
  generations[decided].has_seal = false;
  generations[decided].has_expiry = false;
  FOR_EACH_GENERATION {
    if
    :: generations[index].predecessor == decided ->
      generations[index].has_close = false;
      generations[index].is_snapshot_current = false
    :: else
    fi
  }
}

proctype run_owner(byte generation) {
end:
  do
  :: STEP(
      CAN_OWNER_PROPOSE && has_ownership && !THIS.is_fenced && THIS.record_count < RECORD_COUNT && !THIS.has_record ->
      THIS.has_record = true
    )
  :: STEP(CAN_OWNER_PROPOSE && has_ownership && THIS.is_fenced -> has_ownership = false)
  :: STEP(
      CAN_OWNER_PROPOSE && THIS.is_fenced && (!has_ownership || IS(MutantExpireBeforeNotice)) && !THIS.has_expiry ->
      THIS.has_expiry = true
    )
  :: STEP(  /* Start a replacement. That abandons an earlier one, whose CLOSE may still commit. */
      CAN_OWNER_PROPOSE && last_generation < GENERATION_COUNT - 1 ->
      last_generation++;
      generations[last_generation].predecessor = generation;
      generations[last_generation].record_count = THIS.record_count;
      generations[last_generation].is_fenced = THIS.is_fenced && !IS(MutantSnapshotWithoutFence);
      generations[last_generation].has_horizon = THIS.has_horizon;
      generations[last_generation].is_snapshot_current = true
    )
  :: STEP(
      is_owner_alive && generation > 0 && generation == last_generation && owner_generation == THIS.predecessor &&
          PREDECESSOR.successor == 0 && IS_WRITABLE(PREDECESSOR) && !THIS.has_close &&
          (THIS.is_snapshot_committed || IS(MutantCloseBeforeSnapshotCommits)) &&
          (THIS.is_snapshot_current ||
           (IS(MutantCloseWithStaleSnapshot) && THIS.record_count == PREDECESSOR.record_count)) ->
      THIS.has_close = true
    )
  :: STEP(
      is_owner_alive && owner_generation == generation && THIS.successor != 0 ->
      owner_generation = THIS.successor;
      generations[owner_generation].is_open = true
    )
  od
}

proctype run_consensus(byte generation) {
end:
  do
  :: STEP(
      is_owner_alive && generation <= last_generation && !THIS.is_snapshot_committed ->
      THIS.is_snapshot_committed = true
    )
  :: STEP(
      THIS.has_record ->
      assert(THIS.record_count == placed_count);  /* P1: no gap and no duplicate. */
      assert(!has_final_offset);                  /* P2: nothing follows the final offset. */
      THIS.record_count++;
      placed_count++;
      discard_proposals(generation)
    )
  :: STEP(
      THIS.has_fence ->
      if
      :: IS(MutantFenceWithoutTombstone) && THIS.record_count == 0 -> has_final_offset = true
      :: else -> THIS.is_fenced = true
      fi;
      discard_proposals(generation)
    )
  :: STEP(THIS.has_seal -> THIS.is_sealed = true; discard_proposals(generation))
  :: STEP(
      THIS.has_expiry ->
      THIS.record_count = 0;
      THIS.is_fenced = false;
      THIS.has_horizon = !IS(MutantExpireWithoutHorizon);
      discard_proposals(generation)
    )
  :: STEP(
      THIS.has_close ->
      WITNESS(WitnessReplacementAfterAbandonedOne, generation == 2 && THIS.predecessor == 0 && generations[1].has_close);
      WITNESS(WitnessCloseCommitsAfterOwnerCrash, !is_owner_alive);
      PREDECESSOR.successor = generation;
      discard_proposals(THIS.predecessor)
    )
  od
}

proctype run_members(byte generation) {
end:
  do
  :: STEP(CAN_PROPOSE && !THIS.is_fenced && !THIS.has_horizon && !THIS.has_fence -> THIS.has_fence = true)
  :: STEP(CAN_PROPOSE && !THIS.is_sealed && !THIS.has_seal -> THIS.has_seal = true)
  :: STEP(  /* A member of the predecessor reports that CLOSE is committed. */
      !THIS.is_open && THIS.is_snapshot_committed && !IS(MutantOnlyOwnerOpens) &&
          (PREDECESSOR.successor == generation || IS(MutantOpenBeforeClose) ||
           (IS(MutantOpenOnProposedClose) && THIS.has_close) ||
           (IS(MutantOpenOnAnyClose) && PREDECESSOR.successor != 0)) ->
      THIS.is_open = true
    )
  :: STEP(  /* Once a replacement is complete, the next failure may leave the predecessor able only to redirect. */
      generation > 0 && THIS.is_open && PREDECESSOR.successor == generation && !PREDECESSOR.has_lost_quorum ->
      PREDECESSOR.has_lost_quorum = true
    )
  :: STEP(  /* Answer a query. An ownership that is absent and precedes the horizon is unknown. */
      THIS.is_open && (THIS.is_fenced || THIS.is_sealed || THIS.has_horizon) && !has_answer ->
      has_answer = true;
      has_final_offset = !THIS.has_horizon;
      assert(THIS.has_horizon || THIS.record_count == placed_count);  /* P2: the final offset is exact. */
      WITNESS(WitnessAnswerAfterTwoReplacements, THIS.predecessor == 1 && THIS.record_count == RECORD_COUNT)
    )
  od
}

/* The owner fails for good at an arbitrary point. Once no step is enabled, the client must have its answer. */
proctype check_progress() {
  is_owner_alive = false;
  atomic { timeout; assert(has_answer) }
}

init {
  atomic {
    generations[0].is_snapshot_committed = true;
    generations[0].is_open = true;
    FOR_EACH_GENERATION {
      run run_owner(index);
      run run_consensus(index);
      run run_members(index)
    }
    index = 0;
    run check_progress()
  }
}
