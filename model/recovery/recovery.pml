/* More lost disks than P6 covers, and forced recovery: an answer may be missing, but is never wrong.
   docs/internals/model.md explains the abstractions. */

#include "state.pml"

#define THIS nodes[node]
#define OTHER nodes[other]
#define FOR_EACH_OTHER for (other : 0 .. SERVER_COUNT - 1)
#define RANK(index) (nodes[index].accepted_term * (MAX_LENGTH + 1) + nodes[index].length)
#define CAN_ACCEPT(index) \
  (index < SERVER_COUNT && nodes[index % SERVER_COUNT].generation == THIS.generation && \
   (!THIS.is_leader || nodes[index % SERVER_COUNT].promised_term <= THIS.accepted_term))
#define IS_AVAILABLE(set) \
  ((set & ~SUPPORTERS(THIS.generation)) == 0 && (!HAS(set, 0) || CAN_ACCEPT(0)) && (!HAS(set, 1) || CAN_ACCEPT(1)) && \
   (!HAS(set, 2) || CAN_ACCEPT(2)) && (!HAS(set, 3) || CAN_ACCEPT(3)) && (!HAS(set, 4) || CAN_ACCEPT(4)))
/* A leader that meets a restarted voter steps down. */
#define CAN_SEND(set) \
  (THIS.is_leader && IS_AVAILABLE(set) && \
   ((set & THIS.restarted_nodes) == 0 || (IS(MutantOwnerIgnoresRestarts) && IS_OWNER(node)) || \
    (IS(MutantRenewBeforeElection) && SIZE(set) == 1)))

inline step_down(index) {
  nodes[index].is_leader = false;
  nodes[index].restarted_nodes = 0
}

inline reset_copy(index, new_generation) {
  step_down(index);
  nodes[index].generation = new_generation;
  nodes[index].promised_term = 0;
  nodes[index].accepted_term = 0;
  nodes[index].log = (new_generation == 2 -> snapshot_log : 0);
  nodes[index].length = (new_generation == 2 -> snapshot_length : 0);
  nodes[index].decided_length = nodes[index].length;
  nodes[index].is_intact = (new_generation == 1 || new_generation == 2) &&
                           (!HAS(new_disks[new_generation % 3], index) || IS(MutantEmptyDiskIsIntact));
  nodes[index].is_forced = false
}

/* The new leader lacks entries if the voters without an intact copy could have formed a quorum. */
inline win_election() {
  election_count++;
  best = node;
  lost_nodes = VOTERS(THIS.generation);
  FOR_EACH_OTHER {
    if
    :: HAS(set, other) ->
      step_down(other);
      OTHER.promised_term = election_count;
      best = (RANK(other) > RANK(best) -> other : best);
      lost_nodes = lost_nodes & ~(OTHER.is_intact << other)
    :: else
    fi
  }
  THIS.log = nodes[best].log;
  THIS.length = nodes[best].length;
  THIS.promised_term = election_count;
  THIS.accepted_term = election_count;
  THIS.is_leader = true;
  THIS.is_intact = SIZE(lost_nodes) < 2;
  WITNESS(WitnessLossIsDetected, !THIS.is_intact);
  for (other : 0 .. THIS.length - THIS.decided_length - 1) {
    if
    :: !THIS.is_intact && ((ENTRY(THIS.log, other) == Fence && !IS(MutantCommitUndecidedFence)) ||
                           (ENTRY(THIS.log, other) == Close && !IS(MutantCommitUndecidedClose))) ->
      THIS.log = THIS.log & ~(3 << (2 * other))
    :: else
    fi
  }
}

inline send_entries() {
  FOR_EACH_OTHER {
    if
    :: HAS(set, other) && other != node ->
      step_down(other);
      OTHER.promised_term = THIS.accepted_term;
      OTHER.accepted_term = THIS.accepted_term;
      OTHER.log = THIS.log;
      OTHER.length = THIS.length;
      OTHER.decided_length = THIS.decided_length;
      OTHER.is_intact = THIS.is_intact || IS(MutantLeaderForgetsLoss)
    :: else
    fi
  }
}

/* No record follows a fence, so the number of records in a fenced log is its final offset. */
inline commit_entries() {
  THIS.decided_length = THIS.length;
  if
  :: COUNT(THIS.log, Fence) > 0 ->
    assert(!has_final_count || final_count == COUNT(THIS.log, Record));  /* P2: there is one final offset. */
    has_final_count = true;
    final_count = COUNT(THIS.log, Record);
    WITNESS(WitnessAnswerAfterTwoLossesInTurn, SIZE(new_disks[1]) == 2 && acknowledged_count > 0 && THIS.is_intact)
  :: else
  fi;
  if
  :: IS_OWNER(node) && THIS.is_intact && COUNT(THIS.log, Record) > acknowledged_count ->
    acknowledged_count = COUNT(THIS.log, Record);
    WITNESS(WitnessForcedOwnerContinues, THIS.is_forced && SIZE(set & ~new_processes[1]) < 2);
    WITNESS(WitnessNonVoterCommits, THIS.generation == 2)
  :: else
  fi;
  assert(!has_final_count || acknowledged_count <= final_count);  /* P2: no saved record follows it. */
  if
  :: THIS.generation == 1 && ENTRY(THIS.log, 0) == Close ->
    snapshot_log = THIS.log;
    snapshot_length = THIS.length;
    reset_copy(node, (HAS(MEMBERS(2), node) -> 2 : Tombstone))
  :: else
  fi
}

/* What `node` can do with the voters in `set`. */
proctype run_quorum(byte node; byte set) {
end:
  do
  :: STEP(
      (THIS.generation == 1 || THIS.generation == 2) && !THIS.is_leader && election_count < ELECTION_COUNT &&
      (HAS(set, node) || !HAS(VOTERS(THIS.generation), node)) && IS_AVAILABLE(set) && IS_QUORUM(node, set) -> win_election()
    )
  :: STEP(CAN_SEND(set) && SIZE(set) == 1 -> send_entries())
  :: STEP(CAN_SEND(set) && IS_QUORUM(node, set) -> send_entries(); commit_entries())
  od
}

inline append_entry(kind) {
  THIS.log = 4 * THIS.log + kind;
  THIS.length++
}

inline restart_process() {
  step_down(node);
  THIS.is_forced = false;
  new_processes[1] = new_processes[1] | BIT(node);
  new_processes[2] = new_processes[2] | BIT(node);
  FOR_EACH_OTHER { OTHER.restarted_nodes = OTHER.restarted_nodes | (OTHER.is_leader << node) }
}

inline lose_disk() {
  loss_count++;
  restart_process();
  new_disks[1] = new_disks[1] | BIT(node);
  new_disks[2] = new_disks[2] | BIT(node);
  reset_copy(node, NoCopy)
}

/* A leader that may lack entries appends only a seal that gives no offset, which needs no step here. */
#define CAN_APPEND \
  (THIS.is_leader && THIS.is_intact && THIS.decided_length == THIS.length && THIS.length < MAX_LENGTH)
#define IS_RUNNING (!HAS(destroyed_nodes, node))

proctype run_node(byte node) {
end:
  do
  :: STEP(CAN_APPEND && IS_OWNER(node) && COUNT(THIS.log, Fence) + COUNT(THIS.log, Record) == 0 -> append_entry(Record))
  :: STEP(CAN_APPEND && COUNT(THIS.log, Fence) == 0 -> append_entry(Fence))
  :: STEP(
      CAN_APPEND && THIS.generation < GENERATION_COUNT && snapshot_length == 0 ->
      append_entry(Close);
      new_processes[2] = destroyed_nodes;
      new_disks[2] = destroyed_nodes
    )
  :: STEP(THIS.is_leader -> step_down(node))
  :: STEP(IS_RUNNING && THIS.generation == NoCopy && HAS(MEMBERS(1), node) -> reset_copy(node, 1))
  :: STEP(IS_RUNNING && THIS.generation < 2 && snapshot_length > 0 && HAS(MEMBERS(2), node) -> reset_copy(node, 2))
  :: STEP(
      THIS.generation == 1 && snapshot_length > 0 && !HAS(MEMBERS(2), node) ->
      reset_copy(node, (IS(MutantDepartWithoutTombstone) -> NoCopy : Tombstone))
    )
  :: STEP(THIS.generation != NoCopy && restart_count < RESTART_COUNT -> restart_count++; restart_process())
  :: STEP(THIS.generation != NoCopy && loss_count < LOSS_COUNT -> lose_disk())
  :: STEP(
      HAS_DESTRUCTION && THIS.generation != NoCopy && loss_count < LOSS_COUNT ->
      lose_disk();
      destroyed_nodes = destroyed_nodes | BIT(node)
    )
  :: STEP(  /* The operator is right that the missing voters are destroyed. */
      (THIS.generation == 1 || THIS.generation == 2) && !THIS.is_forced && (VOTERS(THIS.generation) & destroyed_nodes) ->
      THIS.is_forced = true;
      if
      :: !IS(MutantForceWithoutElection) -> step_down(node)
      :: else
      fi
    )
  od
}

init {
  byte node, set;
  atomic {
    for (node : 0 .. 2) {
      THIS.generation = 1;
      THIS.is_intact = true
    }
    nodes[0].is_leader = true;
    for (node : 0 .. SERVER_COUNT - 1) {
      run run_node(node);
      for (set : 1 .. BIT(SERVER_COUNT) - 1) {
        if
        :: (HAS(MEMBERS(1), node) && (set & ~VOTERS(1)) == 0) ||
           (GENERATION_COUNT > 1 && HAS(MEMBERS(2), node) && (set & ~SUPPORTERS(2)) == 0) -> run run_quorum(node, set)
        :: else
        fi
      }
    }
  }
}
