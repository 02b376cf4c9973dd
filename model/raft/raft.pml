/* The alternative in which each log is one Raft group whose members are incarnations. Process 3 is a restart or a
   clone of process 0, with an old or empty disk, and replaces it by joint consensus. If all processes restart,
   recovery ranks all disks. A request and its reply are one step. Snapshots are left out. */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 3
#endif
#define FOR_EACH_INDEX for (index : 0 .. MAX_LENGTH - 1)

mtype:variant = { Unmodified,
  MutantCloneVotesBeforeAdmission,
  MutantNoJointConfiguration,
  MutantVoteWithoutLogCheck,
  MutantCommitEarlierTerm,  /* MAX_TERM=4 MAX_LENGTH=1 */
  MutantRecoverFromMajority,
  MutantAppendAfterFence,
  MutantRepeatSequenceNumber,
  WitnessFenceAfterReplacement,
  WitnessFenceAfterRecovery
}
#include "variant.pml"

#define Record 1
#define Fence 2
#define NoOperation 3
#define JointConfiguration 4
#define NewConfiguration 5

typedef Member {
  byte term, length;
  byte entry_term[MAX_LENGTH];
  byte value[MAX_LENGTH];
  byte value_mask;
  bool is_leader;
  byte vote_mask;
  byte match_length[4];
  byte commit_length
}
Member members[4];
Member committed;
bool has_recovered;
byte index, length, mask;

#define SELF members[self]
#define PEER members[peer]
#define CONTAINS(member, entry) (member.value_mask >> (entry) & 1)
#define HAS(set, process) ((set) >> (process) & 1)
#define HAS_OLD_MAJORITY(set) \
  ((HAS(set, 0) || (IS(MutantCloneVotesBeforeAdmission) && HAS(set, 3))) + HAS(set, 1) + HAS(set, 2) >= 2)
#define HAS_NEW_MAJORITY(set) (HAS(set, 3) + HAS(set, 1) + HAS(set, 2) >= 2)
#define HAS_QUORUM(set) \
  (CONTAINS(SELF, NewConfiguration) -> HAS_NEW_MAJORITY(set) : \
   HAS_OLD_MAJORITY(set) && (!CONTAINS(SELF, JointConfiguration) || HAS_NEW_MAJORITY(set)))
#define RANK(member) (member.length == 0 -> 0 : member.entry_term[member.length - 1] * 8 + member.length)
#define STEP(transition) d_step { transition; index = 0; length = 0; mask = 0 }

inline append_entry(member, new_term, new_value) {
  mask = member.length;
  member.entry_term[mask] = new_term;
  member.value[mask] = new_value;
  member.value_mask = member.value_mask | 1 << new_value;
  member.length++
}

inline copy_prefix(destination, source, prefix_length) {
  destination.length = prefix_length;
  destination.value_mask = 0;
  FOR_EACH_INDEX {
    destination.entry_term[index] = (index < prefix_length -> source.entry_term[index] : 0);
    destination.value[index] = (index < prefix_length -> source.value[index] : 0);
    destination.value_mask = (destination.value_mask | 1 << destination.value[index]) & 254
  }
}

inline become_follower(member, new_term) {
  member.term = new_term;
  member.is_leader = false;
  member.vote_mask = 0;
  member.commit_length = 0;
  for (index : 0 .. 3) { member.match_length[index] = 0 }
}

inline advance_commit() {
  for (index : 0 .. 3) { mask = mask | (index == self || SELF.match_length[index] >= length) << index }
  if
  :: length > SELF.commit_length && HAS_QUORUM(mask) &&
         (SELF.entry_term[length - 1] == SELF.term || IS(MutantCommitEarlierTerm)) ->
    SELF.commit_length = length;
    for (index : 0 .. length - 1) {
      if
      :: index < committed.length -> assert(committed.value[index] == SELF.value[index])
      :: else ->
        assert(SELF.value[index] != Record || !(CONTAINS(committed, Record) || CONTAINS(committed, Fence)));
        WITNESS(WitnessFenceAfterReplacement, SELF.value[index] == Fence && CONTAINS(committed, NewConfiguration));
        WITNESS(WitnessFenceAfterRecovery, SELF.value[index] == Fence && has_recovered);
        append_entry(committed, SELF.term, SELF.value[index])
      fi
    }
  :: else
  fi
}

proctype run_link(byte self; byte peer) {
end:
  do
  :: STEP(SELF.term > PEER.term + 1 -> become_follower(PEER, SELF.term - 1))
  :: STEP(
      SELF.vote_mask != 0 && SELF.term > PEER.term ->
      become_follower(PEER, SELF.term);
      SELF.vote_mask = SELF.vote_mask | (RANK(SELF) >= RANK(PEER) || IS(MutantVoteWithoutLogCheck)) << peer
    )
  :: STEP(
      SELF.is_leader && SELF.term >= PEER.term ->
      become_follower(PEER, SELF.term);
      do
      :: length < SELF.length && PEER.entry_term[length] == SELF.entry_term[length] -> length++
      :: else -> break
      od;
      if
      :: length < SELF.length -> length++; copy_prefix(PEER, SELF, length)
      :: else
      fi;
      SELF.match_length[peer] = length;
      advance_commit()
    )
  od
}

#define CAN_APPEND(entry) (SELF.is_leader && SELF.length < MAX_LENGTH && !CONTAINS(SELF, entry))

proctype run_member(byte self) {
end:
  do
  :: STEP(SELF.term < MAX_TERM -> become_follower(SELF, SELF.term + 1); SELF.vote_mask = 1 << self)
  :: STEP(
      HAS_QUORUM(SELF.vote_mask) ->
      FOR_EACH_INDEX { assert(index >= committed.length || committed.entry_term[index] > SELF.term || SELF.value[index] == committed.value[index]) }
      SELF.is_leader = true;
      SELF.vote_mask = 0
    )
  :: STEP(  /* The owner forwards its record to the leader. */
      CAN_APPEND((IS(MutantRepeatSequenceNumber) -> Fence : Record)) &&
          (!CONTAINS(SELF, Fence) || IS(MutantAppendAfterFence)) ->
      append_entry(SELF, SELF.term, Record)
    )
  :: STEP(CAN_APPEND(Fence) -> append_entry(SELF, SELF.term, Fence))
  :: STEP(CAN_APPEND(0) && SELF.length > 0 && RANK(SELF) / 8 < SELF.term -> append_entry(SELF, SELF.term, NoOperation))
  :: STEP(CAN_APPEND(JointConfiguration) -> append_entry(SELF, SELF.term, JointConfiguration))
  :: STEP(
      CAN_APPEND(NewConfiguration) && SELF.commit_length == SELF.length &&
          (CONTAINS(SELF, JointConfiguration) || IS(MutantNoJointConfiguration)) ->
      append_entry(SELF, SELF.term, NewConfiguration)
    )
  od
}

/* Recovery is one step here, in which new processes take the same indexes. Its own protocol is not modelled. */
inline recover_group(first_disk) {
  mask = (RANK(members[1]) > RANK(members[first_disk]) -> 1 : first_disk);
  mask = (RANK(members[2]) > RANK(members[mask]) && !IS(MutantRecoverFromMajority) -> 2 : mask);
  for (length : 0 .. 3) {
    copy_prefix(members[length], members[mask], members[mask].length);
    members[length].term = MAX(MAX(members[1].term, members[2].term), members[first_disk].term);
    become_follower(members[length], members[length].term)
  }
  has_recovered = IS(WitnessFenceAfterRecovery)
}

proctype run_faults() {
  /* The copy is taken at any time, and is empty if that is the start. */
  d_step { copy_prefix(members[3], members[0], members[0].length); members[3].term = members[0].term; index = 0 };
  atomic {
    run run_member(3);
    for (index : 0 .. 2) { run run_link(3, index); run run_link(index, 3) }
    index = 0
  }
end:
  do
  :: STEP(recover_group(3))
  od
}

init {
  atomic {
    for (index : 0 .. 2) {
      members[index].term = 1;
      run run_member(index);
      run run_link(index, (index + 1) % 3);
      run run_link(index, (index + 2) % 3)
    }
    if
    :: members[0].is_leader = true
    :: members[1].is_leader = true
    fi;
    index = 0;
    run run_faults()
  }
}
