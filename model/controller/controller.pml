/* The controller's terms, a store that rolls back, and one revocation. Each node is a failure domain, and the store
   is on the machine of node 0. docs/internals/model.md explains the abstractions. */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
#ifndef COMMAND_COUNT
#define COMMAND_COUNT 2
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 1  /* Old or empty disks. */
#endif
#ifndef HAS_REVIVAL
#define HAS_REVIVAL 0  /* If 1, paused controllers survive a rollback, and each fresh read has its own witnesses. */
#endif

mtype:variant = { Unmodified,
  MutantCommitWithoutCompare,
  MutantReadWithoutHead,
  MutantServeBeforeFreshRead,
  MutantConfirmBeforeSync,
  MutantOneWitness,
  MutantEmptyWitness,  /* FAULT_COUNT=2 */
  MutantOldStoreReplacesView,
  MutantWaitForWitnessesOnly,  /* FAULT_COUNT=2 */
  MutantCompareNumbersOnly,
  MutantDeltaAfterRebuild,
  MutantStoreWinsConflict,  /* TERM_COUNT=3 COMMAND_COUNT=3 FAULT_COUNT=2 */
  MutantViewWinsConflict,  /* COMMAND_COUNT=3 */
  MutantConflictKeepsOrigin,  /* NODE_COUNT=4 COMMAND_COUNT=3 */
  MutantWitnessesOnlyAtTermStart,  /* HAS_REVIVAL=1 */
  WitnessRebuildAfterActivation,
  WitnessLimitTwoOldDisks,  /* FAULT_COUNT=2 */
  WitnessLimitRemovedNode,
  WitnessLimitOneEarlierDomain
}
#include "variant.pml"

typedef View {
  byte term;                     /* The version is (term, last_number[term]). Zero for an empty disk. */
  byte last_number[TERM_COUNT + 1];  /* The terms/ records. */
  byte rebuilt_terms;            /* A bit mask. */
  byte members;                  /* A bit mask. It changes only in two witnesses. */
  /* The revocations/ record. */
  bool is_revoked;
  byte origin_term, origin_number, commit_number
}
#define BIT(index) (1 << (index))
#define NUMBER(view) view.last_number[view.term]
#define INCLUDES(view, other_term, other_number) (view.last_number[other_term] >= (other_number))
#define INCLUDES_VIEW(view, other) \
  (IS(MutantCompareNumbersOnly) -> NUMBER(view) >= NUMBER(other) : INCLUDES(view, other.term, NUMBER(other)))
#define INCLUDES_ORIGIN(view, other) INCLUDES(view, other.origin_term, other.origin_number)

View store, store_backup, empty_view;
View states[TERM_COUNT + 1];  /* Each term's controller. It never notices that it is deposed. */
bool is_active[TERM_COUNT + 1];
View views[NODE_COUNT], view_backups[2];
bool is_serving[NODE_COUNT];  /* The process has had its fresh read. */

byte term_count = 1, command_count, fault_count;
bool has_backup;
byte last_term, last_number;  /* The version of the operator's last command, if that is a revocation. */
bool is_completed;            /* Every member has confirmed it. */
byte index;                   /* A temporary, zero between steps. */

#define STEP(transition) d_step { transition; check_views(); index = 0 }
#define ALL_NODES (BIT(NODE_COUNT) - 1)
#define STATE states[term]
#define VIEW views[node]
#define HAS_HEAD (STATE.term != 0 && store.term == term && NUMBER(store) == NUMBER(STATE))
#define CAN_COMMIT (HAS_HEAD || (IS(MutantCommitWithoutCompare) && STATE.term != 0))
#define IS_MEMBER(node) ((STATE.members & BIT(node)) != 0)
#define COUNT_NODES(condition) (condition(0) + condition(1) + condition(2) + (NODE_COUNT > 3 && condition(NODE_COUNT - 1)))
#define HAS_ANSWERED(node) (IS_MEMBER(node) && (IS(MutantOldStoreReplacesView) || INCLUDES_VIEW(STATE, views[node])))
#define IS_WITNESS(node) (HAS_ANSWERED(node) && (views[node].term != 0 || IS(MutantEmptyWitness)))
#define HAS_WITNESSES \
  (COUNT_NODES(IS_WITNESS) >= 2 - IS(MutantOneWitness) || \
   (COUNT_NODES(HAS_ANSWERED) == COUNT_NODES(IS_MEMBER) && !IS(MutantWaitForWitnessesOnly)))
#define IS_CURRENT(node) (is_serving[node] && views[node].term == term && NUMBER(views[node]) == NUMBER(STATE))
#define HAS_CONFIRMED(node) \
  (!IS_MEMBER(node) || (is_serving[node] && views[node].term == term && INCLUDES(views[node], last_term, last_number)))

inline copy_view(destination, source) {
  destination.term = source.term;
  for (index : 1 .. TERM_COUNT) { destination.last_number[index] = source.last_number[index] }
  destination.rebuilt_terms = source.rebuilt_terms;
  destination.members = source.members;
  destination.is_revoked = source.is_revoked;
  destination.origin_term = source.origin_term;
  destination.origin_number = source.origin_number;
  destination.commit_number = source.commit_number
}

inline check_views() {
  for (index : 0 .. NODE_COUNT - 1) {
    /* No member admits the account after the command has succeeded. */
    assert(!is_completed || !is_serving[index] || views[index].is_revoked);
    /* An earlier reinstatement never undoes a revocation, even one that is not confirmed. */
    assert(last_term == 0 || !INCLUDES(views[index], last_term, last_number) || views[index].is_revoked)
  }
}

inline set_origin() {
  STATE.origin_term = term;
  STATE.origin_number = NUMBER(STATE);
  STATE.commit_number = NUMBER(STATE)
}

inline commit_command(is_revocation) {
  command_count++;
  NUMBER(STATE)++;
  STATE.is_revoked = is_revocation;
  set_origin();
  copy_view(store, STATE);
  last_term = is_revocation * term;
  last_number = is_revocation * NUMBER(STATE);
  is_completed = false
}

/* ClusterState::recover_records(). */
inline merge_view() {
  assert(fault_count > 0);  /* Only a bad disk loses a commit. */
  NUMBER(STATE)++;
  if
  :: !INCLUDES_ORIGIN(STATE, VIEW) &&
     (INCLUDES_ORIGIN(VIEW, STATE) || (VIEW.is_revoked && !IS(MutantStoreWinsConflict)) || IS(MutantViewWinsConflict)) ->
    if
    :: STATE.is_revoked && !INCLUDES_ORIGIN(VIEW, STATE) && !IS(MutantConflictKeepsOrigin) -> set_origin()
    :: else ->
      STATE.origin_term = VIEW.origin_term;
      STATE.origin_number = VIEW.origin_number;
      STATE.commit_number = NUMBER(STATE)
    fi;
    STATE.is_revoked = VIEW.is_revoked
  :: else
  fi;
  for (index : 1 .. TERM_COUNT) {
    if
    :: VIEW.last_number[index] > STATE.last_number[index] ->
      STATE.last_number[index] = VIEW.last_number[index];
      STATE.rebuilt_terms = STATE.rebuilt_terms | BIT(index)
    :: else
    fi
  }
  copy_view(store, STATE)
}

inline update_view() {
  /* A delta has only the records that were committed after the view's number. */
  assert(((STATE.rebuilt_terms & BIT(VIEW.term)) != 0 && !IS(MutantDeltaAfterRebuild)) ||
         IS(MutantOldStoreReplacesView) || IS(MutantCompareNumbersOnly) ||
         STATE.commit_number > NUMBER(VIEW) || STATE.is_revoked == VIEW.is_revoked);
  copy_view(VIEW, STATE)
}

proctype run_link(byte term; byte node) {
end:
  do
  :: STEP(  /* A fresh read. */
      is_active[term] && (HAS_HEAD || IS(MutantReadWithoutHead)) && HAS_ANSWERED(node) && !IS_CURRENT(node) &&
      (!HAS_REVIVAL || IS(MutantWitnessesOnlyAtTermStart) || HAS_WITNESSES) ->
      update_view();
      is_serving[node] = true
    )
  :: STEP(  /* An update, which a deposed controller can still send. */
      is_serving[node] && VIEW.term == term && STATE.term != 0 && NUMBER(VIEW) < NUMBER(STATE) -> update_view()
    )
  :: STEP(
      HAS_HEAD && IS_MEMBER(node) && !HAS_ANSWERED(node) ->
      WITNESS(WitnessRebuildAfterActivation, is_active[term]);
      merge_view()
    )
  od
}

proctype run_term(byte term) {
end:
  do
  :: STEP(  /* A start of a controller, or a standby's takeover. */
      term == term_count + 1 ->
      term_count++;
      store.last_number[term] = NUMBER(store) + 1;
      store.term = term;
      store.members = (store.members == 0 -> ALL_NODES : store.members);  /* The cluster file. */
      copy_view(STATE, store)
    )
  :: STEP(STATE.term != 0 && !is_active[term] && HAS_WITNESSES -> is_active[term] = true)
  :: STEP(is_active[term] && CAN_COMMIT && command_count < COMMAND_COUNT -> commit_command(true))
  :: STEP(is_active[term] && CAN_COMMIT && command_count < COMMAND_COUNT && STATE.is_revoked -> commit_command(false))
  :: STEP(
      !is_completed && last_term == term && STATE.term != 0 && COUNT_NODES(HAS_CONFIRMED) == NODE_COUNT ->
      is_completed = true
    )
  :: STEP(
      is_active[term] && HAS_HEAD && IS(WitnessLimitRemovedNode) && IS_MEMBER(1) ->
      NUMBER(STATE)++;
      STATE.members = ALL_NODES - BIT(1);
      is_serving[1] = false;
      copy_view(store, STATE)
    )
  :: STEP(
      is_active[term] && HAS_HEAD && IS(WitnessLimitOneEarlierDomain) && !IS_MEMBER(1) && command_count == 0 ->
      NUMBER(STATE)++;
      STATE.members = ALL_NODES;
      copy_view(store, STATE)
    )
  od
}

inline restore_view(node, backup) {
  copy_view(views[node], backup);
  is_serving[node] = IS(MutantServeBeforeFreshRead)
}

inline restore_store(backup) {
  copy_view(store, backup);
  if
  :: HAS_REVIVAL
  :: else ->
    for (term : 1 .. TERM_COUNT) {
      copy_view(states[term], empty_view);
      is_active[term] = false
    }
    term = 0
  fi
}

/* Merges the states that differ only in backups that nothing restores any more. */
inline count_fault() {
  fault_count++;
  if
  :: fault_count == FAULT_COUNT ->
    copy_view(store_backup, empty_view);
    copy_view(view_backups[0], empty_view);
    copy_view(view_backups[1], empty_view)
  :: else
  fi
}

#define CAN_FAIL (fault_count < FAULT_COUNT)
proctype run_faults() {
  byte term;
end:
  do
  :: STEP(
      CAN_FAIL && !has_backup ->
      has_backup = true;
      copy_view(store_backup, store);
      copy_view(view_backups[0], views[0]);
      copy_view(view_backups[1], views[IS(WitnessLimitTwoOldDisks) || IS(MutantConfirmBeforeSync)])
    )
  :: STEP(CAN_FAIL && has_backup -> restore_store(store_backup); restore_view(0, view_backups[0]); count_fault())
  :: STEP(CAN_FAIL -> restore_store(empty_view); restore_view(0, empty_view); count_fault())
  :: STEP(CAN_FAIL && has_backup -> restore_store(store_backup); count_fault())
  :: STEP(CAN_FAIL && has_backup -> restore_view(0, view_backups[0]); count_fault())
  :: STEP(CAN_FAIL -> restore_view(1, empty_view); count_fault())
  :: STEP(CAN_FAIL && has_backup && IS(WitnessLimitTwoOldDisks) -> restore_view(1, view_backups[1]); count_fault())
  :: STEP(CAN_FAIL && has_backup && IS(MutantConfirmBeforeSync) -> restore_view(1, view_backups[1]))
  od
}

/* Once no step is enabled, a controller that has the store's head has served every node. */
proctype check_progress() {
  byte term;
  atomic {
    timeout;
    term = store.term;
    assert(!HAS_HEAD || COUNT_NODES(IS_CURRENT) == COUNT_NODES(IS_MEMBER))
  }
}

init {
  byte term, node;
  atomic {
    store.term = 1;
    store.last_number[1] = 1;
    store.members = (IS(WitnessLimitOneEarlierDomain) -> BIT(0) : ALL_NODES);
    copy_view(states[1], store);
    is_active[1] = true;
    for (node : 0 .. NODE_COUNT - 1) {
      if
      :: (store.members & BIT(node)) != 0 -> copy_view(views[node], store); is_serving[node] = true
      :: else
      fi
    }
    for (term : 1 .. TERM_COUNT) {
      run run_term(term);
      for (node : 0 .. NODE_COUNT - 1) { run run_link(term, node) }
    }
    index = 0;
    run run_faults();
    run check_progress()
  }
}
