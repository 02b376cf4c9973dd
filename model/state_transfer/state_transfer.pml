/* A planned design: three members that release entries below their checkpoints, with elections, the transfer of a
   state, and the loss of one member. docs/internals/model.md explains the abstractions. */

#ifndef ELECTION_COUNT
#define ELECTION_COUNT 2  /* Besides the one that the check of progress may need. */
#endif
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 2
#endif
#ifndef HAS_NEW_MEMBER
#define HAS_NEW_MEMBER 0  /* If 1, the last member begins without a state. */
#endif

mtype:variant = { Unmodified,
  MutantCountVoteWithGap,
  MutantRefusingVoterDoesNotCampaign,
  MutantAcknowledgeWithoutState,  /* HAS_NEW_MEMBER=1 */
  MutantDiscardCopyAtTransferStart,
  MutantInstallWorseCopy,
  MutantInstallIgnoresPromise,
  MutantOnlyLeaderSendsState,  /* HAS_NEW_MEMBER=1 */
  MutantStateOnlyForNewMember,
  WitnessWinnerSendsState,
  WitnessInstalledMemberLeads  /* HAS_NEW_MEMBER=1 */
}
#include "variant.pml"

#define MEMBER_COUNT 3
typedef Copy {
  bool has_state;
  byte accepted_term;
  /* The checkpoint stands for the entries before begin_index, which the member can no longer send. */
  byte begin_index, commit_index, end_index;
  byte entries[ENTRY_COUNT]  /* The term in which each was appended. */
}
#define RANK(copy) (copy.has_state * (copy.accepted_term * (ENTRY_COUNT + 1) + copy.end_index))

Copy copies[MEMBER_COUNT];
byte promised_terms[MEMBER_COUNT];
bool is_leader[MEMBER_COUNT];  /* Of its accepted term. A paused one does not know of later terms. */
bool is_lost[MEMBER_COUNT];

/* A complete pass with every later entry of its sender. It can arrive at any later time, or never. */
Copy transfer;
byte receiver;

Copy committed, empty_copy;
byte last_term = 1, first_candidate;
bool is_stable;
byte index;  /* A temporary, zero between steps. */

#define OWN copies[member]
#define OTHER copies[other]
#define HAS_ALL_COMMITS(node) \
  (!is_lost[node] && copies[node].has_state && copies[node].end_index >= committed.end_index && \
   (committed.end_index == 0 || copies[node].entries[committed.end_index - 1] == committed.entries[committed.end_index - 1]))
/* P6: a member that has not been lost can recover the committed table. */
#define STEP(transition) \
  d_step { transition; assert(HAS_ALL_COMMITS(0) || HAS_ALL_COMMITS(1) || HAS_ALL_COMMITS(2)); index = 0 }

inline copy_entries(destination, source) {
  destination.accepted_term = source.accepted_term;
  destination.end_index = source.end_index;
  for (index : 0 .. ENTRY_COUNT - 1) { destination.entries[index] = source.entries[index] }
}

inline copy_state(to_copy, from_copy) {
  copy_entries(to_copy, from_copy);
  to_copy.has_state = from_copy.has_state;
  to_copy.begin_index = from_copy.begin_index;
  to_copy.commit_index = from_copy.commit_index
}

/* The receiver can be sure only of its committed entries, unless both have accepted the same term. */
#define HAS_GAP(sending, receiving) \
  (!receiving.has_state || \
   sending.begin_index > (sending.accepted_term == receiving.accepted_term -> receiving.end_index : receiving.commit_index))
#define ARE_RUNNING (!is_lost[member] && !is_lost[other])
#define LEADS_LAST_TERM(node) (is_leader[node] && copies[node].accepted_term == last_term)
#define HAS_LEADER (LEADS_LAST_TERM(0) || LEADS_LAST_TERM(1) || LEADS_LAST_TERM(2))
#define REFUSES_VOTE(voting, campaigning) (RANK(voting) > RANK(campaigning) && HAS_GAP(voting, campaigning))
#define HAS_REFUSED (other == first_candidate && REFUSES_VOTE(OWN, OTHER) && !IS(MutantRefusingVoterDoesNotCampaign))
/* Once the faults have stopped, only one member has something to commit, and thus a reason to campaign. */
#define MAY_CAMPAIGN \
  (is_stable -> !HAS_LEADER && (member == first_candidate || HAS_REFUSED) : last_term <= ELECTION_COUNT)
#define ACCEPTS_TERM(node, term) (promised_terms[node] <= term)

inline accept_term(node) {
  promised_terms[node] = copies[node].accepted_term;
  is_leader[node] = false
}

proctype run_link(byte member; byte other) {
end:
  do
  :: STEP(  /* `member` wins an election with the vote of `other`. */
      ARE_RUNNING && MAY_CAMPAIGN && OWN.has_state && OTHER.has_state &&
      (!REFUSES_VOTE(OTHER, OWN) || IS(MutantCountVoteWithGap)) ->
      WITNESS(WitnessInstalledMemberLeads, member == 2 && committed.end_index > 0);
      if
      :: RANK(OTHER) > RANK(OWN) && !HAS_GAP(OTHER, OWN) -> copy_entries(OWN, OTHER)
      :: else
      fi;
      last_term++;
      OWN.accepted_term = last_term;
      promised_terms[member] = last_term;
      promised_terms[other] = last_term;
      is_leader[member] = true;
      is_leader[other] = false
    )
  :: STEP(  /* An APPEND, which any member can relay. */
      ARE_RUNNING && ACCEPTS_TERM(other, OWN.accepted_term) && RANK(OWN) > RANK(OTHER) &&
      (!HAS_GAP(OWN, OTHER) || (IS(MutantAcknowledgeWithoutState) && OTHER.end_index < OWN.end_index)) ->
      copy_entries(OTHER, OWN);
      accept_term(other)
    )
  :: STEP(
      ARE_RUNNING && OTHER.has_state && OTHER.accepted_term == OWN.accepted_term &&
      OTHER.commit_index < OWN.commit_index && OTHER.commit_index < OTHER.end_index ->
      OTHER.commit_index++
    )
  :: STEP(  /* The leader commits with an acknowledgement of `other`. */
      ARE_RUNNING && is_leader[member] && OTHER.accepted_term == OWN.accepted_term &&
      promised_terms[other] == OWN.accepted_term && OWN.commit_index < OTHER.end_index ->
      OWN.commit_index = OTHER.end_index;
      for (index : 0 .. OWN.commit_index - 1) {
        assert(index >= committed.end_index || committed.entries[index] == OWN.entries[index]);  /* P1, P2. */
        committed.entries[index] = OWN.entries[index]
      }
      committed.end_index = MAX(committed.end_index, OWN.commit_index)
    )
  :: STEP(  /* Its knowledge of the receiver can be outdated, unless the faults have stopped. */
      ARE_RUNNING && !transfer.has_state && OWN.has_state && (OWN.begin_index > 0 || !OTHER.has_state) &&
      (!is_stable || (HAS_GAP(OWN, OTHER) && RANK(OWN) > RANK(OTHER) && ACCEPTS_TERM(other, OWN.accepted_term))) &&
      (is_leader[member] || !IS(MutantOnlyLeaderSendsState)) && (!OTHER.has_state || !IS(MutantStateOnlyForNewMember)) ->
      WITNESS(WitnessWinnerSendsState, is_leader[member] && OWN.accepted_term > 1 && OTHER.has_state && HAS_GAP(OWN, OTHER));
      copy_state(transfer, OWN);
      transfer.begin_index = OWN.commit_index;
      receiver = other;
      if
      :: IS(MutantDiscardCopyAtTransferStart) && !is_leader[other] -> copy_state(OTHER, empty_copy)
      :: else
      fi
    )
  od
}

proctype run_member(byte member) {
end:
  do
  :: STEP(
      is_leader[member] && OWN.end_index < ENTRY_COUNT && !is_stable ->
      index = OWN.end_index;
      OWN.entries[index] = OWN.accepted_term;
      OWN.end_index++
    )
  :: STEP(OWN.begin_index < OWN.commit_index && !is_stable -> OWN.begin_index++)
  :: STEP(  /* One synced write replaces the copy. Until then, the member votes with the earlier one. */
      transfer.has_state && receiver == member ->
      if
      :: !is_lost[member] && (ACCEPTS_TERM(member, transfer.accepted_term) || IS(MutantInstallIgnoresPromise)) &&
         (RANK(transfer) > RANK(OWN) || IS(MutantInstallWorseCopy)) ->
        copy_state(OWN, transfer);
        accept_term(member)
      :: else
      fi;
      copy_state(transfer, empty_copy);
      receiver = 0
    )
  :: STEP(
      !is_lost[0] && !is_lost[1] && !is_lost[2] && !is_stable ->
      is_lost[member] = true;
      is_leader[member] = false;
      promised_terms[member] = 0;
      copy_state(OWN, empty_copy)
    )
  :: STEP(!is_stable && OWN.has_state -> is_stable = true; first_candidate = member)
  od
}

#define HAS_CAUGHT_UP(node) \
  (is_lost[node] || (copies[node].accepted_term == last_term && copies[node].end_index == committed.end_index))
proctype check_progress() {
  atomic { timeout; assert(HAS_LEADER && HAS_CAUGHT_UP(0) && HAS_CAUGHT_UP(1) && HAS_CAUGHT_UP(2)) }
}

init {
  byte member;
  atomic {
    for (member : 0 .. MEMBER_COUNT - 1) {
      OWN.has_state = member < MEMBER_COUNT - HAS_NEW_MEMBER;
      OWN.accepted_term = OWN.has_state;
      promised_terms[member] = 1;
      run run_member(member);
      run run_link(member, (member + 1) % MEMBER_COUNT);
      run run_link(member, (member + 2) % MEMBER_COUNT)
    }
    is_leader[0] = true;
    run check_progress()
  }
}
