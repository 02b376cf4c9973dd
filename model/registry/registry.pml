/* The bootstrap of the registry of accounts, with restarts, an empty disk and rows that move during the rounds.
   docs/internals/model.md explains the abstractions. */

#define GATEWAY_COUNT 4
#ifndef RESTART_COUNT
#define RESTART_COUNT 4  /* Enough for a power loss on all nodes. */
#endif

mtype:variant = { Unmodified,
  MutantOneRound,
  MutantIgnoreRestarts,
  MutantIgnoreUnsealedLogs,
  MutantForgetDepartedRows,
  MutantOneMissingNode,
  WitnessCreationAfterDiscardedBatch
}
#include "variant.pml"

#define BIT(node) (1 << (node))
byte processes[GATEWAY_COUNT];  /* The number of restarts. */
byte row_disks;              /* The nodes that have applied a row and still hold one. */
byte seen_nodes;             /* The processes that have seen one. */
byte batch_disks;            /* The nodes that hold the undecided batch of node 0. */
byte batch_process;
byte registry_count, restart_count;
bool has_lost_disk, has_discarded_batch;

/* Node 0's rounds. */
byte answered_nodes, answers[GATEWAY_COUNT], previous_answers[GATEWAY_COUNT];
bool has_previous_round;
hidden byte item;

#define COUNT(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1) + ((nodes) >> 3 & 1))
#define HAS_ORPHANED_BATCH(node) ((batch_disks & BIT(node)) && batch_process != processes[0])
#define CONSENTS(node) (!((IS(MutantForgetDepartedRows) -> row_disks : seen_nodes) & BIT(node)) && \
  (!HAS_ORPHANED_BATCH(node) || IS(MutantIgnoreUnsealedLogs)))
#define IS_SAME(node) (answers[node] == previous_answers[node] || IS(MutantIgnoreRestarts))

inline restart_node(node) {
  restart_count++;
  processes[node]++;
  seen_nodes = seen_nodes & ~BIT(node) | row_disks & BIT(node);
  answered_nodes = (node == 0 -> 0 : answered_nodes);
  has_previous_round = has_previous_round && node != 0
}

proctype run_node(byte node) {
end:
  do
  :: d_step { !(answered_nodes & BIT(node)) && CONSENTS(node) ->
    answered_nodes = answered_nodes | BIT(node);
    answers[node] = processes[node]
  }
  :: d_step { restart_count < RESTART_COUNT -> restart_node(node) }
  :: d_step { restart_count < RESTART_COUNT && !has_lost_disk ->
    has_lost_disk = true;
    row_disks = row_disks & ~BIT(node);
    batch_disks = batch_disks & ~BIT(node);
    restart_node(node)
  }
  :: d_step { (batch_disks & 1) && batch_process == processes[0] && !(batch_disks & BIT(node)) ->
    batch_disks = batch_disks | BIT(node)
  }
  /* A row arrives from a log that has one, or leaves once two other disks have one. */
  :: d_step { row_disks != 0 && !(row_disks & BIT(node)) ->
    row_disks = row_disks | BIT(node);
    seen_nodes = seen_nodes | BIT(node)
  }
  :: d_step { (row_disks & BIT(node)) && COUNT(row_disks) >= 3 -> row_disks = row_disks & ~BIT(node) }
  od
}

proctype run_creator() {
end:
  do
  :: d_step { COUNT(answered_nodes) >= (IS(MutantOneMissingNode) -> GATEWAY_COUNT - 1 : GATEWAY_COUNT) && !(seen_nodes & 1) ->
    if
    :: IS(MutantOneRound) || (has_previous_round && IS_SAME(0) && IS_SAME(1) && IS_SAME(2) && IS_SAME(3)) ->
      WITNESS(WitnessCreationAfterDiscardedBatch, has_discarded_batch);
      assert(registry_count == 0 && batch_disks == 0);
      batch_disks = 1;
      batch_process = processes[0];
      seen_nodes = seen_nodes | 1
    :: else
    fi;
    for (item : 0 .. GATEWAY_COUNT - 1) { previous_answers[item] = answers[item] }
    has_previous_round = true;
    answered_nodes = 0
  }
  /* The batch commits on two disks. The election before a seal may also discard it, unless two have it. */
  :: d_step { COUNT(batch_disks) >= 2 ->
    registry_count++;
    row_disks = batch_disks;
    seen_nodes = seen_nodes | batch_disks;
    batch_disks = 0
  }
  :: d_step { COUNT(batch_disks) == 1 && batch_process != processes[0] -> batch_disks = 0; has_discarded_batch = true }
  od
}

init {
  atomic {
    run run_node(0);
    run run_node(1);
    run run_node(2);
    run run_node(3);
    run run_creator()
  }
}
