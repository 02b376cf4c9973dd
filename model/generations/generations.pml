/* A log as a chain of generations: member replacement, snapshots, sealing and expiry, for one ownership.
   Each generation is an instance of the consensus model. docs/internals/model.md explains the abstraction. */

#ifndef GENERATION_COUNT
#define GENERATION_COUNT 2
#endif
#ifndef RECORD_COUNT
#define RECORD_COUNT 2  /* The first is the activation. */
#endif

mtype:variant = { Unmodified,
  MutantSwitchOnProposedClose,
  MutantOnlyOwnerRelays,
  MutantDepartBeforeQuorumHasSnapshot,
  MutantSnapshotWithoutFence,
  MutantSnapshotWithoutHorizon,
  MutantAppendAfterClose,
  MutantAppendAfterSeal,
  MutantFenceWithoutTombstone,
  MutantExpireBeforeNotice,
  MutantExpireWithoutHorizon,
  WitnessAnswerAfterTwoReplacements,  /* GENERATION_COUNT=3 */
  WitnessCloseCommitsAfterOwnerCrash
}
#include "variant.pml"

typedef Generation {
  /* The state machine after the committed entries. */
  byte record_count;
  bool is_fenced, is_sealed, has_horizon, is_closed;

  /* The entries that some leader has proposed for the next index. Any of them can commit at any later time, also
     after its leader has failed, and that discards the others. */
  bool has_record, has_fence, has_seal, has_expiry, has_close;

  bool has_snapshot;  /* A member of the previous generation holds this one's first entry. */
  bool has_quorum     /* A quorum of its own members holds it. */
}
Generation generations[GENERATION_COUNT];
#define THIS generations[generation]
#define NEXT generations[generation + 1]

bool is_owner_alive = true;
bool has_ownership = true;  /* The owner has not yet been notified of the fence. */

byte placed_count;  /* The records that all generations have committed. */
bool has_final_offset, has_answer;

#define CAN_PROPOSE (THIS.has_quorum && (!THIS.is_closed || IS(MutantAppendAfterClose)))
#define CAN_OWNER_PROPOSE (is_owner_alive && CAN_PROPOSE && (!THIS.is_sealed || IS(MutantAppendAfterSeal)))

inline discard_proposals() {
  THIS.has_record = false;
  THIS.has_fence = false;
  THIS.has_seal = false;
  THIS.has_expiry = false;
  THIS.has_close = false
}

inline take_snapshot() {
  NEXT.has_snapshot = true;
  NEXT.record_count = THIS.record_count;
  NEXT.is_fenced = THIS.is_fenced && !IS(MutantSnapshotWithoutFence);
  NEXT.has_horizon = THIS.has_horizon && !IS(MutantSnapshotWithoutHorizon)
}

proctype run_owner(byte generation) {
end:
  do
  :: d_step {
      CAN_OWNER_PROPOSE && has_ownership && !THIS.is_fenced && THIS.record_count < RECORD_COUNT && !THIS.has_record ->
      THIS.has_record = true
    }
  :: d_step { CAN_OWNER_PROPOSE && has_ownership && THIS.is_fenced -> has_ownership = false }
  :: d_step {
      CAN_OWNER_PROPOSE && THIS.is_fenced && (!has_ownership || IS(MutantExpireBeforeNotice)) && !THIS.has_expiry ->
      THIS.has_expiry = true
    }
  od
}

proctype run_consensus(byte generation) {
end:
  do
  :: d_step {
      THIS.has_record ->
      assert(THIS.record_count == placed_count);  /* P1: no gap and no duplicate. */
      assert(!has_final_offset);                  /* P2: nothing follows the final offset. */
      THIS.record_count++;
      placed_count++;
      discard_proposals()
    }
  :: d_step {
      THIS.has_fence ->
      if
      :: IS(MutantFenceWithoutTombstone) && placed_count == 0 -> has_final_offset = true
      :: else -> THIS.is_fenced = true
      fi;
      discard_proposals()
    }
  :: d_step { THIS.has_seal -> THIS.is_sealed = true; discard_proposals() }
  :: d_step {
      THIS.has_expiry ->
      THIS.record_count = 0;
      THIS.is_fenced = false;
      THIS.has_horizon = !IS(MutantExpireWithoutHorizon);
      discard_proposals()
    }
  :: d_step {
      THIS.has_close ->
      WITNESS(WitnessCloseCommitsAfterOwnerCrash, !is_owner_alive);
      THIS.is_closed = true;
      take_snapshot();
      discard_proposals()
    }
  :: d_step { IS(MutantSwitchOnProposedClose) && THIS.has_close && !NEXT.has_snapshot -> take_snapshot() }
  od
}

proctype run_members(byte generation) {
end:
  do
  :: d_step { CAN_PROPOSE && !THIS.is_fenced && !THIS.has_horizon && !THIS.has_fence -> THIS.has_fence = true }
  :: d_step { CAN_PROPOSE && !THIS.is_sealed && !THIS.has_seal -> THIS.has_seal = true }
  :: d_step {  /* The owner replaces members, and another leader replaces a silent owner. */
      CAN_PROPOSE && !THIS.is_sealed && generation < GENERATION_COUNT - 1 && !THIS.has_close -> THIS.has_close = true
    }
  :: d_step {  /* Any holder relays the snapshot to the new members. */
      THIS.has_snapshot && !THIS.has_quorum && !THIS.is_closed && (is_owner_alive || !IS(MutantOnlyOwnerRelays)) ->
      THIS.has_quorum = true
    }
  :: d_step {  /* The former members keep only a redirect. */
      THIS.has_snapshot && (THIS.has_quorum || IS(MutantDepartBeforeQuorumHasSnapshot)) ->
      THIS.has_snapshot = false;
      generations[generation - 1].has_quorum = false
    }
  :: d_step {  /* Answer a query. An ownership that is absent and precedes the horizon is unknown. */
      THIS.has_quorum && (THIS.is_fenced || THIS.is_sealed || THIS.has_horizon) && !has_answer ->
      has_answer = true;
      has_final_offset = !THIS.has_horizon;
      assert(THIS.has_horizon || THIS.record_count == placed_count);  /* P2: the final offset is exact. */
      WITNESS(WitnessAnswerAfterTwoReplacements, generation == 2 && THIS.record_count == RECORD_COUNT)
    }
  od
}

/* The owner fails for good at an arbitrary point. Once no step is enabled, the client must have its answer. */
proctype check_progress() {
  is_owner_alive = false;
  atomic { timeout; assert(has_answer) }
}

init {
  byte generation;
  atomic {
    generations[0].has_quorum = true;
    for (generation : 0 .. GENERATION_COUNT - 1) {
      run run_owner(generation);
      run run_consensus(generation);
      run run_members(generation)
    }
    run check_progress()
  }
}
