/* One generation of a log: replication, elections, a fence, restarts, and one slot with an old disk, an empty disk
   or a clone. docs/internals/model.md explains the abstractions. */

#include "state.pml"

#define LEADER leaders[leader]
#define LEADER_LOG leader_logs[leader]
#define IS_CANDIDATE (!LEADER.is_elected && (!IS_SEQUENTIAL || leader == current_leader))
#define HAS_REPLY(slot, minimum) (LEADER.reply[slot] >= (minimum))
#define HAS_ORIGINAL_REPLY(slot, minimum) \
  (IS(MutantMatchLengthBySlot) -> LEADER.original_reply[slot] > 0 && HAS_REPLY(slot, minimum) : \
                                  LEADER.original_reply[slot] >= (minimum))
#define REPLY_COUNT(minimum) (HAS_REPLY(0, minimum) + HAS_REPLY(1, minimum) + HAS_REPLY(2, minimum))
#define ORIGINAL_COUNT(minimum) \
  (HAS_ORIGINAL_REPLY(0, minimum) + HAS_ORIGINAL_REPLY(1, minimum) + HAS_ORIGINAL_REPLY(2, minimum))
/* A majority of originals, or all slots that have an original. */
#define HAS_QUORUM(minimum) \
  (HAS_ABSENT_MEMBER -> (HAS_REPLY(0, minimum) && HAS_REPLY(1, minimum)) : \
    (ORIGINAL_COUNT(minimum) >= 2 || REPLY_COUNT(minimum) >= (IS(MutantMajorityOfAnyProcesses) -> 2 : 3)))

#define RANK_TERM(log) (IS(MutantRankByLastEntry) -> LAST(log, entry_term) : log.log_term)
#define RANK(log) ((IS(MutantRankByLength) -> 0 : RANK_TERM(log)) * (MAX_LENGTH + 1) + log.length)

#define SLOT (process % SLOT_COUNT)

inline record_reply(reply_value) {
  LEADER.reply[SLOT] = MAX(LEADER.reply[SLOT], reply_value);
  LEADER.original_reply[SLOT] = MAX(LEADER.original_reply[SLOT], is_original[process] * reply_value)
}

inline clear_replies() {
  for (index : 0 .. SLOT_COUNT - 1) {
    LEADER.reply[index] = 0;
    LEADER.original_reply[index] = 0
  }
}

/* An ACK or a final offset may follow at any later time, so the properties are those of the committed log. */
inline commit_prefix() {
  for (index : 0 .. match_length - 1) {
    if
    :: index < committed.length ->
      assert(committed.value[index] == LEADER_LOG.value[index])  /* P6: a committed entry is never replaced. */
    :: else ->
      assert(LAST(committed, value) != Fence);  /* P2: nothing follows the final offset. */
      assert(LEADER_LOG.value[index] == Fence || LEADER_LOG.value[index] == index + 1);  /* P1. */
      WITNESS(WitnessCommitAfterAllRestarted, leader > 0 && ORIGINAL_COUNT(1) == 0 && index > 0);
      WITNESS(WitnessOwnerAppendsAgain, LEADER_LOG.value[index] != Fence && LEADER_LOG.entry_term[index] > 1);
      append_entry(committed, 0, LEADER_LOG.value[index])
    fi
  }
}

/* Syncs the first entry that the process lacks, so that a catch-up can stop at any point. */
inline handle_append() {
  promised_term[process] = MAX(promised_term[process], LEADER.term);
  do
  :: match_length < LEADER_LOG.length && disk[process].entry_term[match_length] == LEADER_LOG.entry_term[match_length] ->
    match_length++
  :: else -> break
  od;
  if
  :: match_length < LEADER_LOG.length ->
    WITNESS(WitnessFenceIsOverwritten,
            disk[process].value[match_length] == Fence && LEADER_LOG.value[match_length] != Fence);
    truncate_log(disk[process], match_length);
    append_entry(disk[process], LEADER_LOG.entry_term[match_length], LEADER_LOG.value[match_length]);
    match_length++
  :: else -> truncate_log(disk[process], match_length)
  fi;
  if
  :: match_length >= LEADER.adopted_length || IS(MutantLogTermBeforeCatchUp) ->
    disk[process].log_term = LEADER.term;
    record_reply(match_length);
    if
    :: HAS_QUORUM(match_length) -> commit_prefix()
    :: else
    fi;
    clear_dead_replies()
  :: else
  fi
}

inline handle_vote_request() {
  promised_term[process] = LEADER.term;
  record_reply(1);
  if
  :: RANK(disk[process]) > RANK(LEADER_LOG) && !IS(MutantLeadWithoutAdopting) -> copy_log(LEADER_LOG, disk[process])
  :: else
  fi
}

/* A process's reactions to one leader. */
proctype run_link(byte leader; byte process) {
end:
  do
  :: STEP(
      IS_CANDIDATE && promised_term[process] < LEADER.term + IS(MutantGrantTermTwice) -> handle_vote_request()
    )
  :: STEP(
      LEADER.is_elected && (promised_term[process] <= LEADER.term || IS(MutantAcceptStaleTerm)) -> handle_append()
    )
  od
}

#define CAN_APPEND (LEADER.is_elected && LEADER_LOG.length < MAX_LENGTH)
#define IS_FENCED (LAST(LEADER_LOG, value) == Fence)
#define NEXT_SEQUENCE_NUMBER \
  (LEADER_LOG.length + 1 - IS_FENCED - (IS(MutantAppendWithoutSequenceNumber) -> LEADER.adopted_length : 0))

proctype run_leader(byte leader) {
end:
  do
  :: STEP(
      IS_CANDIDATE && (HAS_QUORUM(1) || (IS(MutantCloneLeadsFirstTerm) && LEADER.term == 1)) ->
      LEADER.is_elected = true;
      LEADER.adopted_length = LEADER_LOG.length;
      LEADER_LOG.log_term = 0;
      clear_replies()
    )
  :: STEP(  /* Any leader may be the owner, which appends the first of its records that the log lacks. */
      CAN_APPEND && (!IS_FENCED || IS(MutantAppendAfterFence)) && NEXT_SEQUENCE_NUMBER <= RECORD_COUNT ->
      index = NEXT_SEQUENCE_NUMBER;
      append_entry(LEADER_LOG, LEADER.term, index)
    )
  :: STEP(CAN_APPEND && !IS_FENCED -> append_entry(LEADER_LOG, LEADER.term, Fence))
  :: STEP(
      IS_SEQUENTIAL && leader == current_leader && leader < ELECTION_COUNT ->
      current_leader++;
      LEADER.is_elected = false;
      copy_log(LEADER_LOG, empty_log);
      clear_replies()
    )
  od
}

inline erase_disk(process) {
  promised_term[process] = 1;
  copy_log(disk[process], empty_log)
}

proctype run_member(byte member) {
end:
  do
  :: STEP(  /* A restart or a power loss. The disk keeps what was synced. For slot 0, that is the clone. */
      HAS_RESTARTS && member > 0 && is_original[member] ->
      is_original[member] = false;
      if
      :: IS(MutantVoteBeforeSync) -> promised_term[member] = MAX(disk[member].log_term, 1)
      :: IS(MutantAcknowledgeBeforeSync) -> truncate_log(disk[member], 0)
      :: IS(MutantDeletedLogVotesAsEmpty) && LAST(committed, value) == Fence -> erase_disk(member)
      :: else
      fi
    )
  :: STEP(
      IS(MutantAnswerFromUncommittedFence) && LAST(disk[member], value) == Fence && LAST(committed, value) == Fence ->
      assert(disk[member].length == committed.length)
    )
  od
}

proctype run_clone() {
end:
  do
  :: STEP(promised_term[Clone] = promised_term[0]; copy_log(disk[Clone], disk[0]))
  :: STEP(erase_disk(Clone))
  od
}

init {
  byte leader, process;
  atomic {
    for (leader : 0 .. ELECTION_COUNT) {
      /* A candidate with an old disk can repeat a term. */
      if
      :: LEADER.term = leader + 1
      :: leader > 1 || (leader == 1 && IS(MutantCloneLeadsFirstTerm)) -> LEADER.term = leaders[leader - 1].term
      fi;
      run run_leader(leader);
      for (process : 0 .. 2 + HAS_CLONE) { run run_link(leader, process) }
    }
    leaders[0].is_elected = true;
    for (process : 0 .. 2) {
      promised_term[process] = 1;
      is_original[process] = true;
      run run_member(process)
    }
    promised_term[Clone] = 1;
    if
    :: HAS_CLONE -> run run_clone()
    :: else
    fi
  }
}
