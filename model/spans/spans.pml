/* One spans/ record and its log's retention floor, through repair, a drain, bad disks and a store
   that rolls back. Each node is a failure domain. docs/internals/model.md explains the abstractions. */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 4  /* Changes of the holders, besides those that a drain needs. */
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 1  /* Bad disks, each after the repair of the one before. */
#endif
#ifndef HAS_RETENTION
#define HAS_RETENTION 0
#endif
#ifndef HAS_DRAIN
#define HAS_DRAIN 0  /* If 1, the search ends with a drain of node 0, and checks progress. */
#endif
#define REPLICA_COUNT 2

mtype:variant = { Unmodified,
  MutantReleaseJournalWithLogRecord,
  MutantRemoveBeforeConfirmation,
  MutantCountOutdatedReport,
  MutantStoreReplacesView,
  MutantCountEarlierProcess,
  MutantLossInUnverifiedTerm,  /* FAULT_COUNT=2 WRITE_COUNT=1 */
  MutantForgetFloor,  /* HAS_RETENTION=1 */
  WitnessAllHoldersReplaced,  /* NODE_COUNT=4 */
  WitnessHolderReturnsAfterRollback
}
#include "variant.pml"

/* Sets of nodes are bit masks. */
#define ALL_NODES (BIT(NODE_COUNT) - 1)
#define FIRST_HOLDERS 3
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define ADD(set, node) set = set | BIT(node)
#define REMOVE(set, node) set = set & ~BIT(node)

/* The store. A log has just closed a generation, so the span has no record at first. */
byte holders, backup_holders;
bool has_floor, has_backup;

/* The controller's memory. */
byte subscribed_nodes = ALL_NODES;
byte confirmed_nodes, lacking_nodes;  /* They have reported a view that names them, with and without the chunk. */
byte suspect_nodes;  /* The process has not read in a verified term. The log_records model has the details. */
#define IS_VERIFIED (subscribed_nodes == ALL_NODES || SIZE(ALL_NODES & ~subscribed_nodes | suspect_nodes) <= 1)

/* The nodes. */
byte journal_nodes = FIRST_HOLDERS;  /* They have the entries, but no chunk yet. */
byte chunk_nodes;
byte views[NODE_COUNT];  /* The holders in its view, or none without the record. */
byte floor_nodes;     /* The view has the floor. */
byte former_nodes;    /* The store has named the node since the span's creation, so it gets the floor. */
byte outdated_nodes;  /* A removal is on its way to the node. */
byte changed_nodes;   /* The node's record has changed since the backup. */
byte diverged_nodes;  /* The view is no ancestor of the store. */

byte write_count, fault_count;
bool is_expired, is_damaged, is_stable;
#define COPIES (journal_nodes | chunk_nodes)
#define IS_DRAINING(node) (is_stable && node == 0)

/* P6: only a bad disk lowers the number of copies. */
#define STEP(transition) d_step { transition; assert(is_expired || SIZE(COPIES) >= REPLICA_COUNT - is_damaged) }

#define CAN_WRITE (!has_floor && (write_count < WRITE_COUNT || is_stable))
#define OTHER_HOLDERS (holders & ~BIT(node))
#define IS_SUBSCRIBED HAS(subscribed_nodes, node)
#define IS_NAMED HAS(views[node], node)

inline remove_copy() {
  REMOVE(chunk_nodes, node);
  REMOVE(journal_nodes, node)
}

inline record_change() {
  changed_nodes = changed_nodes | has_backup << node
}

inline forget_reports(is_skipped) {
  if
  :: is_skipped
  :: else -> REMOVE(confirmed_nodes, node)
  fi;
  REMOVE(lacking_nodes, node)
}

/* The controller's steps for one node. */
proctype run_planner(byte node) {
end:
  do
  :: STEP(  /* A copy target is a holder that has not confirmed. */
      CAN_WRITE && holders != 0 && !HAS(holders, node) && !IS_DRAINING(node) &&
      (!is_stable || SIZE(holders & ~BIT(0)) < REPLICA_COUNT) ->
      ADD(holders, node);
      ADD(former_nodes, node);
      write_count = write_count + !is_stable
    )
  :: STEP(
      CAN_WRITE && HAS(holders, node) && (!is_stable || IS_DRAINING(node)) &&
      SIZE(OTHER_HOLDERS & (IS(MutantRemoveBeforeConfirmation) -> ALL_NODES : confirmed_nodes)) >= REPLICA_COUNT ->
      REMOVE(holders, node);
      outdated_nodes = outdated_nodes | IS_SUBSCRIBED << node;
      forget_reports(IS(MutantCountOutdatedReport));
      write_count = write_count + !is_stable;
      WITNESS(WitnessAllHoldersReplaced, (holders & FIRST_HOLDERS) == 0)
    )
  :: STEP(  /* A node whose view has diverged presents its records. */
      !IS_SUBSCRIBED ->
      ADD(subscribed_nodes, node);
      forget_reports(IS(MutantCountEarlierProcess));
      if
      :: HAS(diverged_nodes, node) && !IS(MutantStoreReplacesView) ->
        WITNESS(WitnessHolderReturnsAfterRollback, holders != 0 && !HAS(holders, node) && HAS(chunk_nodes, node));
        holders = holders | views[node];
        former_nodes = former_nodes | holders | (holders != 0) * FIRST_HOLDERS
      :: else
      fi;
      floor_nodes = floor_nodes & ~(IS(MutantForgetFloor) << node);
      has_floor = has_floor || HAS(floor_nodes, node);
      REMOVE(diverged_nodes, node)
    )
  od
}

#define IS_CURRENT (IS_SUBSCRIBED && IS_NAMED && HAS(holders & ~outdated_nodes, node))

inline update_view(new_holders) {
  views[node] = new_holders;
  record_change();
  if
  :: IS_NAMED
  :: else -> remove_copy()
  fi
}

proctype run_node(byte node) {
end:
  do
  :: STEP(
      IS_SUBSCRIBED && holders != 0 && views[node] != holders && !HAS(outdated_nodes, node) &&
      (HAS(former_nodes, node) || views[node] != 0) ->
      update_view(holders)
    )
  :: STEP(  /* It applies its removal, although the store may name it again by now. */
      HAS(outdated_nodes, node) -> REMOVE(outdated_nodes, node); update_view(OTHER_HOLDERS)
    )
  :: STEP(
      IS_SUBSCRIBED && has_floor && HAS(former_nodes & ~floor_nodes, node) ->
      ADD(floor_nodes, node);
      remove_copy();
      record_change()
    )
  :: STEP(  /* It writes the chunk from its journal, or copies it. A member that has left its group learns from the
              logs/ record which of its entries have committed, so it needs neither a leader nor the span. */
      !HAS(chunk_nodes | floor_nodes, node) && (HAS(journal_nodes, node) || (IS_NAMED && chunk_nodes != 0)) ->
      ADD(chunk_nodes, node);
      REMOVE(journal_nodes, node)
    )
  :: STEP(  /* The report's version includes the write that added the node, even if the holders look the same. */
      IS_CURRENT && HAS(chunk_nodes & ~confirmed_nodes, node) ->
      ADD(confirmed_nodes, node);
      REMOVE(lacking_nodes, node);
      changed_nodes = changed_nodes | (has_backup && !HAS(backup_holders, node)) << node
    )
  :: STEP(IS_CURRENT && HAS(~COPIES & ~lacking_nodes & ~floor_nodes, node) -> ADD(lacking_nodes, node))
  :: STEP(IS(MutantReleaseJournalWithLogRecord) && HAS(journal_nodes, node) && holders != 0 -> remove_copy())
  od
}

proctype run_controller() {
end:
  do
  :: STEP(holders == 0 && !has_floor -> holders = FIRST_HOLDERS; former_nodes = former_nodes | FIRST_HOLDERS)
  :: STEP(HAS_RETENTION && holders != 0 && !has_floor && !is_stable -> has_floor = true; is_expired = true)
  :: STEP(  /* The feed reports a loss, which no fault within P6 causes. */
      lacking_nodes != 0 && !has_floor && (IS_VERIFIED || IS(MutantLossInUnverifiedTerm)) &&
      (holders & ~lacking_nodes) == 0 ->
      assert(false)
    )
  :: STEP(
      is_damaged && subscribed_nodes == ALL_NODES && SIZE(holders & confirmed_nodes) >= REPLICA_COUNT ->
      is_damaged = false;
      suspect_nodes = 0
    )
  od
}

#define CAN_FAIL (fault_count < FAULT_COUNT && !is_damaged && !is_stable && subscribed_nodes == ALL_NODES)

inline roll_back_store() {
  holders = backup_holders;
  has_floor = false;
  former_nodes = backup_holders | (backup_holders != 0) * FIRST_HOLDERS;
  diverged_nodes = diverged_nodes | changed_nodes;
  changed_nodes = 0;
  backup_holders = 0;
  has_backup = false;
  subscribed_nodes = 0;
  confirmed_nodes = 0;
  lacking_nodes = 0;
  outdated_nodes = 0
}

proctype run_store() {
end:
  do
  :: STEP(CAN_FAIL && !has_backup && !has_floor -> has_backup = true; backup_holders = holders)
  :: STEP(CAN_FAIL && has_backup -> fault_count++; roll_back_store())
  od
}

/* An old disk has an earlier view, with or without the chunk. */
proctype run_disk(byte node) {
end:
  do
  :: atomic {
      CAN_FAIL ->
      fault_count++;
      is_damaged = true;
      if
      :: views[node] = 0
      :: true
      :: HAS(FIRST_HOLDERS, node) && holders != 0 -> views[node] = FIRST_HOLDERS
      :: has_backup && HAS(backup_holders, node) -> views[node] = backup_holders
      fi;
      remove_copy();
      if
      :: IS_NAMED -> ADD(chunk_nodes, node)
      :: true
      fi;
      REMOVE(floor_nodes, node);
      REMOVE(subscribed_nodes, node);
      ADD(suspect_nodes, node);
      REMOVE(outdated_nodes, node);
      if
      :: has_backup -> roll_back_store()
      :: true
      fi
    }
  od
}

/* The faults stop at an arbitrary point. Once no step is enabled, the other nodes must have all copies. */
proctype check_progress() {
  is_stable = true;
  atomic { timeout; assert(has_floor || (!HAS(holders | COPIES, 0) && SIZE(chunk_nodes) >= REPLICA_COUNT)) }
}

init {
  byte node;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      run run_planner(node);
      run run_node(node);
      run run_disk(node)
    }
    run run_controller();
    run run_store();
    if
    :: HAS_DRAIN -> run check_progress()
    :: else
    fi
  }
}
