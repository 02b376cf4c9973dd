/* One logs/ record, through changes of members, a drain, bad disks and a store that rolls back.
   Each node is a failure domain. docs/internals/model.md explains the abstractions. */

#ifndef NODE_COUNT
#define NODE_COUNT 4  /* Or 3, for groups of two. */
#endif
#ifndef GENERATION_COUNT
#define GENERATION_COUNT 2
#endif
#ifndef REQUEST_COUNT
#define REQUEST_COUNT 3  /* The first registers the log. */
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 1  /* Bad disks, each after the repair of the one before. */
#endif
#ifndef HAS_ROLLBACK
#define HAS_ROLLBACK 1  /* If 1, a fault can affect the store, alone or with one node. */
#endif
#ifndef HAS_START
#define HAS_START 0  /* If 1, the search begins before the log's registration. */
#endif
#ifndef HAS_DRAIN
#define HAS_DRAIN 0  /* If 1, any one node gets a drain mark. */
#endif
#ifndef HAS_PROGRESS
#define HAS_PROGRESS 0  /* If 1, the search also checks progress. */
#endif
#ifndef HAS_LOCAL_CLOSE
#define HAS_LOCAL_CLOSE 1  /* If 1, a generation can also end with the same members, or with the log's finish. */
#endif
#ifndef FAULTY_NODES
#define FAULTY_NODES 15  /* A bit mask. */
#endif

mtype:variant = { Unmodified,
  MutantUseBeforeRecord,  /* HAS_START=1 FAULT_COUNT=0 */
  MutantCloseBeforeRecord,  /* FAULT_COUNT=0 */
  MutantCloseBeforeQuorumHasRecord,  /* REQUEST_COUNT=2 HAS_LOCAL_CLOSE=0 */
  MutantCloseBeforeJoinerHasRecord,  /* HAS_PROGRESS=1 FAULT_COUNT=0 */
  MutantWithdrawBeforeEstablished,  /* FAULT_COUNT=0 */
  MutantWithdrawOnlyInLaterTerm,  /* HAS_DRAIN=1 HAS_PROGRESS=1 FAULT_COUNT=0 */
  MutantAcceptStaleRequest,  /* FAULT_COUNT=0 */
  MutantReportBeforeQuorum,  /* HAS_ROLLBACK=0 */
  MutantAcceptEndedGeneration,  /* REQUEST_COUNT=4 FAULT_COUNT=0 */
  MutantReleaseWhenNotListed,  /* REQUEST_COUNT=4 FAULT_COUNT=0 */
  MutantVoteBeforeFreshRead,  /* FAULT_COUNT=2 HAS_ROLLBACK=0 HAS_LOCAL_CLOSE=0 */
  MutantForgetReleasedRecord,  /* HAS_LOCAL_CLOSE=0 FAULTY_NODES=0 */
  MutantFormerMemberIsNotNamed,  /* FAULT_COUNT=2 HAS_LOCAL_CLOSE=0 FAULTY_NODES=5 */
  MutantMergeOnlyOneNode,  /* REQUEST_COUNT=2 HAS_LOCAL_CLOSE=0 */
  MutantProposeDrainingNode,  /* HAS_DRAIN=1 FAULT_COUNT=0 */
  MutantDrainingNodeConfirms,  /* HAS_DRAIN=1 REQUEST_COUNT=2 HAS_LOCAL_CLOSE=0 FAULTY_NODES=0 */
  MutantTwoDomainsVerify,  /* HAS_START=1 GENERATION_COUNT=1 REQUEST_COUNT=1 */
  MutantNewProcessVerifies,  /* HAS_START=1 GENERATION_COUNT=1 REQUEST_COUNT=1 */
  MutantUnverifiedReadVerifies,  /* HAS_START=1 GENERATION_COUNT=1 REQUEST_COUNT=1 */
  MutantExcuseUnverifiedMark,  /* HAS_DRAIN=1 REQUEST_COUNT=1 HAS_LOCAL_CLOSE=0 HAS_START=1 */
  WitnessDrainedNodeIsExcused,  /* HAS_DRAIN=1 REQUEST_COUNT=1 HAS_LOCAL_CLOSE=0 */
  WitnessLimitFirstMemberIsDraining,  /* HAS_DRAIN=1 REQUEST_COUNT=1 HAS_LOCAL_CLOSE=0 HAS_START=1 */
  WitnessNodeJoinsAgain,  /* GENERATION_COUNT=3 REQUEST_COUNT=4 FAULT_COUNT=0 HAS_LOCAL_CLOSE=0 */
  WitnessVerifiedWithAbsentNode,
  WitnessOldDiskAfterFinish  /* REQUEST_COUNT=2 */
}
#include "variant.pml"

/* Sets of nodes are bit masks. A group is all nodes but one, and a finished log has a last generation without members. */
#define ALL_NODES (BIT(NODE_COUNT) - 1)
#define LAST_NODE (NODE_COUNT - 1)
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define SELECT(condition, value) \
  (condition(0, value) | condition(1, value) << 1 | condition(2, value) << 2 | condition(LAST_NODE, value) << LAST_NODE)
#define ALL_BUT(node) (ALL_NODES - BIT(node))

/* The log. Once the faults have stopped, a drain may need two further generations and four requests. */
#define MAX_GENERATION (GENERATION_COUNT + 2 * HAS_PROGRESS)
#define MAX_REQUEST (REQUEST_COUNT + 4 * HAS_PROGRESS)
byte members[MAX_GENERATION + 2], originals[MAX_GENERATION + 2];
byte last_generation = 1;
bool has_commit;  /* An entry of the log has committed. */
bool has_close;   /* A CLOSE that names members[last_generation + 1] can still commit. */
bool has_new_term;  /* Since the last request. */

/* The leaders' requests in the order of (generation, term, sequence). Each can arrive at any later time. A version of
   the record is the index of its request, or zero for none. */
typedef Request { byte generation, proposed_members, named_nodes }
Request requests[MAX_REQUEST + 1];
byte last_request = 1;
#define LAST_REQUEST requests[last_request]
#define LISTED_NODES(version) (members[requests[version].generation] | requests[version].proposed_members)

/* The controller. */
byte record;
short recorded_versions = 1;  /* A bit mask of the versions that `record` has had. It matters only for refusals. */
#define WAS_RECORDED(version) (!HAS_DRAIN || HAS(recorded_versions, version))
byte subscribed_nodes;        /* They have presented their records in this term. */
bool is_verified = true;
/* The `record` at which a verified term has had the drain mark. A rebuild restores the mark, but not this fact. */
#define UNVERIFIED 255
byte mark_version = UNVERIFIED;

/* The nodes. */
byte copies[NODE_COUNT];  /* The generation. A member that has synced a committed CLOSE has the next one. */
byte views[NODE_COUNT];   /* The version on the disk. */
byte fresh_nodes = ALL_NODES, verified_nodes = ALL_NODES;  /* The process has read in a term; in a verified one. */
#define VIEW requests[views[node]]

byte draining_nodes, bad_nodes, fault_count;
bool is_drained, is_stable, is_controller_stopped;
byte index;  /* A temporary, zero between steps. */

#define HAS_COPY(node, generation) (copies[node] == generation)
#define HAS_VERSION(node, version) (views[node] == version)
#define VOTING_NODES (IS(MutantVoteBeforeFreshRead) -> ALL_NODES : fresh_nodes)
#define VOTERS(generation) (SELECT(HAS_COPY, generation) & members[generation] & VOTING_NODES)
#define IS_QUORUM(nodes, generation) (SIZE((nodes) & originals[generation]) >= 2 || SIZE(nodes) == NODE_COUNT - 1)
#define HAS_QUORUM(generation) IS_QUORUM(VOTERS(generation), generation)
#define MEMBERS members[last_generation]
#define NEXT_MEMBERS members[last_generation + 1]
#define IS_FINISHED (MEMBERS == 0)
#define NEEDED_NODES (has_commit * (MEMBERS | NEXT_MEMBERS))

inline check_invariants() {
  /* P1, P2: no generation continues after its CLOSE. */
  for (index : 1 .. last_generation - 1) { assert(!HAS_QUORUM(index)) }
  /* P6: the committed state is on a disk. */
  assert(!has_commit || IS_FINISHED || SELECT(HAS_COPY, last_generation) != 0);
  /* A verified term lists each log that has committed, and each node that is a voter or can become one. */
  assert(!is_verified || (NEEDED_NODES & ~LISTED_NODES(record)) == 0);
  assert(!is_drained || (NEEDED_NODES & draining_nodes) == 0)
}
#define STEP(transition) d_step { transition; check_invariants(); index = 0 }

/* --- The log's leaders --- */

/* Its term has established a copy without a CLOSE, and it has appended none. */
#define IS_LEADING (has_commit && HAS_QUORUM(last_generation) && !has_close)
#define CAN_REQUEST \
  ((IS_LEADING || IS_FINISHED || (IS(MutantWithdrawBeforeEstablished) && has_close) || \
    (IS(MutantReportBeforeQuorum) && has_commit && !has_close)) && \
   (!IS(MutantWithdrawOnlyInLaterTerm) || has_new_term || PROPOSED_MEMBERS == 0) && \
   last_request < (is_stable -> MAX_REQUEST : REQUEST_COUNT))
#define PROPOSED_MEMBERS (LAST_REQUEST.generation == last_generation -> LAST_REQUEST.proposed_members : 0)
#define CAN_CLOSE (IS_LEADING && last_generation < (is_stable -> MAX_GENERATION : GENERATION_COUNT))
#define JOINERS (PROPOSED_MEMBERS & ~MEMBERS)
#define CONFIRMING_NODES \
  (SELECT(HAS_VERSION, last_request) & fresh_nodes & PROPOSED_MEMBERS & \
   ~(IS(MutantDrainingNodeConfirms) || IS(MutantProposeDrainingNode) -> 0 : JOINERS & draining_nodes & subscribed_nodes))
#define IS_PROPOSAL_CONFIRMED \
  ((SIZE(CONFIRMING_NODES) >= 2 || IS(MutantCloseBeforeQuorumHasRecord)) && \
   ((CONFIRMING_NODES & JOINERS) != 0 || IS(MutantCloseBeforeJoinerHasRecord) || IS(MutantReleaseWhenNotListed)))
#define NEEDS_REPLACEMENT ((MEMBERS & draining_nodes) != 0)

inline send_request(proposal) {
  last_request++;
  LAST_REQUEST.generation = last_generation;
  LAST_REQUEST.proposed_members = proposal;
  LAST_REQUEST.named_nodes = requests[last_request - 1].named_nodes | proposal;
  has_new_term = false
}

inline append_close(next_members) {
  has_close = true;
  NEXT_MEMBERS = next_members;
  originals[last_generation + 1] = NEXT_MEMBERS
}

proctype run_leader() {
end:
  do
  :: STEP(!has_commit && HAS_QUORUM(1) -> has_commit = true)
  :: STEP(  /* It reports its generation, or withdraws its proposal. */
      CAN_REQUEST && (LAST_REQUEST.generation < last_generation || PROPOSED_MEMBERS != 0) &&
      !(is_stable && NEEDS_REPLACEMENT) ->
      send_request(0)
    )
  :: STEP(
      CAN_CLOSE && PROPOSED_MEMBERS != 0 && (IS_PROPOSAL_CONFIRMED || IS(MutantCloseBeforeRecord)) &&
      !(is_stable && (PROPOSED_MEMBERS & draining_nodes) != 0) ->
      index = PROPOSED_MEMBERS;
      append_close(index)
    )
  :: STEP(HAS_LOCAL_CLOSE && CAN_CLOSE && !is_stable -> index = MEMBERS; append_close(index))  /* It needs no controller. */
  :: STEP(HAS_LOCAL_CLOSE && CAN_CLOSE && !is_stable -> append_close(0))
  :: STEP(  /* A later term establishes a copy without the CLOSE. */
      has_close && HAS_QUORUM(last_generation) && !is_stable ->
      has_close = false;
      has_new_term = IS(MutantWithdrawOnlyInLaterTerm);
      NEXT_MEMBERS = 0;
      originals[last_generation + 1] = 0
    )
  od
}

/* The leader's steps that leave out `node`. The first members are symmetric, so the first proposal replaces the last. */
proctype run_selection(byte node) {
end:
  do
  :: STEP(
      CAN_REQUEST && HAS(MEMBERS, node) && PROPOSED_MEMBERS != ALL_BUT(node) &&
      (is_stable -> HAS(draining_nodes, node) : node == LAST_NODE - 1 || HAS(LAST_REQUEST.named_nodes, LAST_NODE)) ->
      send_request(ALL_BUT(node))
    )
  :: STEP(
      has_close && IS_QUORUM(VOTERS(last_generation) & ALL_BUT(node), last_generation) ->
      for (index : 0 .. NODE_COUNT - 1) {
        if
        :: index != node && HAS(VOTERS(last_generation), index) -> copies[index] = last_generation + 1
        :: else
        fi
      }
      has_close = false;
      last_generation++;
      WITNESS(WitnessNodeJoinsAgain, last_generation == 3 && MEMBERS == members[1] && members[2] != MEMBERS)
    )
  od
}

/* --- The controller --- */

#define IS_RUNNING (!is_controller_stopped)
#define EXCUSED_NODES \
  ((mark_version != UNVERIFIED || IS(MutantExcuseUnverifiedMark)) * (draining_nodes & ~subscribed_nodes & ~LISTED_NODES(record)))
#define SUSPECT_NODES \
  (ALL_NODES - EXCUSED_NODES - (subscribed_nodes & (IS(MutantNewProcessVerifies) -> ALL_NODES : verified_nodes)))
/* An owner that has not seen a drain mark yet can still register that node as a first member. */
#define ARE_FIRST_MEMBERS_KNOWN (record != 0 || IS(WitnessLimitFirstMemberIsDraining))
#define IS_REFUSED(version) \
  (!IS(MutantProposeDrainingNode) && \
   (requests[version].proposed_members & ~members[requests[version].generation] & draining_nodes) != 0)

proctype run_controller() {
end:
  do
  :: STEP(
      IS_RUNNING && !is_verified &&
      ((subscribed_nodes | EXCUSED_NODES) == ALL_NODES || SIZE(SUSPECT_NODES) <= 1 ||
       (IS(MutantTwoDomainsVerify) && SIZE(subscribed_nodes) >= 2)) ->
      WITNESS(WitnessVerifiedWithAbsentNode, subscribed_nodes != ALL_NODES);
      WITNESS(WitnessDrainedNodeIsExcused, EXCUSED_NODES != 0 && SUSPECT_NODES != 0);
      is_verified = true;
      verified_nodes = verified_nodes | subscribed_nodes
    )
  :: STEP(
      IS_RUNNING && is_verified && draining_nodes != 0 && mark_version == UNVERIFIED && ARE_FIRST_MEMBERS_KNOWN ->
      mark_version = record
    )
  :: STEP(  /* Another term begins. */
      !is_verified && !is_stable && subscribed_nodes != 0 ->
      verified_nodes = verified_nodes | IS(MutantUnverifiedReadVerifies) * subscribed_nodes;
      subscribed_nodes = 0
    )
  :: STEP(
      IS_RUNNING && is_verified && !is_drained && (draining_nodes & subscribed_nodes & ~LISTED_NODES(record)) != 0 &&
      ARE_FIRST_MEMBERS_KNOWN ->
      is_drained = true
    )
  od
}

proctype run_request(byte version) {
end:
  do
  :: STEP(
      IS_RUNNING && version <= last_request && !IS_REFUSED(version) &&
      (version > record || (IS(MutantAcceptStaleRequest) && version != record)) ->
      record = version;
      recorded_versions = recorded_versions | HAS_DRAIN << version
    )
  od
}

/* --- The nodes --- */

#define IS_LISTED HAS(LISTED_NODES(views[node]), node)
#define MAY_RELEASE \
  (IS(MutantReleaseWhenNotListed) -> !IS_LISTED : \
    (VIEW.generation > copies[node] || (VIEW.generation == copies[node] && !HAS(members[copies[node]], node))))
/* The controller sends the record to every node that it has ever listed. */
#define IS_RECIPIENT(node, version) \
  (HAS(requests[version].named_nodes, node) && \
   (views[node] != 0 || HAS(LISTED_NODES(version), node) || \
    !(IS(MutantFormerMemberIsNotNamed) || IS(MutantForgetReleasedRecord))))

inline update_view(version) {
  views[node] = version;
  if
  :: copies[node] != 0 && MAY_RELEASE ->
    assert(copies[node] != last_generation || !HAS(MEMBERS, node));  /* P6: a voter keeps what it has synced. */
    copies[node] = 0
  :: else
  fi;
  if
  :: IS(MutantForgetReleasedRecord) && copies[node] == 0 && !IS_LISTED -> views[node] = 0
  :: else
  fi
}

proctype run_node(byte node) {
  byte version;
end:
  do
  :: STEP(  /* The controller keeps the later version, and answers a new process with its fresh read. */
      IS_RUNNING && !HAS(subscribed_nodes, node) ->
      record = (IS(MutantMergeOnlyOneNode) && subscribed_nodes != 0 -> record : MAX(record, views[node]));
      subscribed_nodes = subscribed_nodes | BIT(node);
      verified_nodes = verified_nodes | is_verified << node;
      if
      :: !HAS(fresh_nodes, node) && IS_RECIPIENT(node, record) -> update_view(record)
      :: else
      fi;
      fresh_nodes = fresh_nodes | BIT(node)
    )
  :: atomic {  /* An update can be outdated when it arrives. */
      IS_RUNNING && HAS(subscribed_nodes, node) && views[node] < record && IS_RECIPIENT(node, record) ->
      version = record;
      do
      :: version > views[node] + 1 -> version--
      :: WAS_RECORDED(version) && IS_RECIPIENT(node, version) -> break
      :: else -> version = record; break
      od;
      STEP(update_view(version); version = 0)
    }
  :: STEP(HAS_DRAIN && draining_nodes == 0 && !is_stable -> draining_nodes = BIT(node))
  od
}

/* Any generation can arrive at any later time, as from a paused owner. */
proctype run_transfer(byte node; byte generation) {
end:
  do
  :: STEP(
      generation <= last_generation && generation > copies[node] && HAS(members[generation] & VOTING_NODES, node) &&
      (views[node] != 0 || IS(MutantUseBeforeRecord)) &&
      (IS(MutantAcceptEndedGeneration) -> IS_LISTED : generation >= VIEW.generation) ->
      copies[node] = generation
    )
  od
}

/* --- Faults --- */

/* The node has the record, and either the last generation or the record's word that it is no member of that. */
#define HAS_CAUGHT_UP(node, number) \
  ((views[node] == record || !IS_RECIPIENT(node, record)) && \
   (HAS(MEMBERS, node) -> copies[node] == number : requests[record].generation == number))
#define IS_REPAIRED (is_verified && (bad_nodes & ~(verified_nodes & SELECT(HAS_CAUGHT_UP, last_generation))) == 0)
#define HAS_FAULT_LEFT (fault_count < FAULT_COUNT && !is_stable)
/* The disks of former members need no repair, so any number of them can be bad. */
#define IS_FORMER_MEMBER(node) (is_verified && !HAS(LISTED_NODES(record), node))

inline roll_back_store() {
  do
  :: record > 0 -> record--
  :: WAS_RECORDED(record) -> break
  od;
  mark_version = (record < mark_version -> UNVERIFIED : mark_version);
  is_verified = false;
  subscribed_nodes = 0
}

proctype run_disk(byte node) {
end:
  do
  :: atomic {
      HAS_FAULT_LEFT && HAS(FAULTY_NODES, node) && (IS_REPAIRED || IS_FORMER_MEMBER(node)) ->
      if
      :: IS_REPAIRED && HAS_ROLLBACK -> roll_back_store(); bad_nodes = BIT(node)
      :: IS_REPAIRED -> bad_nodes = BIT(node)
      :: else -> bad_nodes = bad_nodes | BIT(node)
      fi;
      if  /* An empty disk, or an old one. */
      :: views[node] = 0; copies[node] = 0
      :: do
         :: views[node] > 0 -> views[node]--
         :: WAS_RECORDED(views[node]) -> break
         od;
         if
         :: views[node] != 0 && HAS(members[VIEW.generation], node) -> copies[node] = VIEW.generation
         :: views[node] != 0 && copies[node] >= VIEW.generation
         :: copies[node] = 0
         fi
      fi;
      STEP(
        WITNESS(WitnessOldDiskAfterFinish, IS_FINISHED && copies[node] == 1 && record == 1 && views[(node + 1) % NODE_COUNT] > 1);
        fault_count++;
        bad_nodes = (fault_count < FAULT_COUNT) * bad_nodes;
        for (index : 1 .. last_generation + 1) { originals[index] = originals[index] & ALL_BUT(node) }
        subscribed_nodes = subscribed_nodes & ALL_BUT(node);
        fresh_nodes = fresh_nodes & ALL_BUT(node);
        verified_nodes = verified_nodes & ALL_BUT(node)
      )
    }
  od
}

proctype run_store() {
end:
  do
  :: atomic { HAS_ROLLBACK && HAS_FAULT_LEFT && IS_REPAIRED -> fault_count++; bad_nodes = 0; roll_back_store() }
  od
}

/* The faults stop at an arbitrary point. Once no step is enabled, every member must have the last generation. With a
   controller the drain must have ended too; without one, nodes with bad disks may wait. */
proctype check_progress() {
  atomic {
    is_stable = true;
    if
    :: fault_count == 0 -> is_controller_stopped = true
    :: true
    fi
  }
  atomic {
    timeout;
    assert(VOTERS(last_generation) == MEMBERS);
    assert(is_controller_stopped || (is_verified && is_drained == (draining_nodes != 0)))
  }
}

init {
  byte node, number;
  atomic {
    members[1] = ALL_BUT(LAST_NODE);
    originals[1] = members[1];
    requests[1].generation = 1;
    requests[1].named_nodes = members[1];
    subscribed_nodes = ALL_NODES;
    record = !HAS_START;
    recorded_versions = 1 | BIT(record);
    has_commit = !HAS_START;
    for (node : 0 .. NODE_COUNT - 1) {
      views[node] = HAS(members[1], node) * record;
      copies[node] = views[node];
      run run_node(node);
      run run_selection(node);
      run run_disk(node);
      for (number : 1 .. MAX_GENERATION) { run run_transfer(node, number) }
    }
    for (number : 1 .. MAX_REQUEST) { run run_request(number) }
    run run_leader();
    run run_controller();
    run run_store();
    if
    :: HAS_PROGRESS -> run check_progress()
    :: else
    fi
  }
}
