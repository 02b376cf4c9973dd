/* Bounds, rules and state. */

#ifndef GENERATION_COUNT
#define GENERATION_COUNT 1
#endif
#ifndef ELECTION_COUNT
#define ELECTION_COUNT 3
#endif
#ifndef LOSS_COUNT
#define LOSS_COUNT 2  /* Disks that are erased or destroyed. */
#endif
#ifndef RESTART_COUNT
#define RESTART_COUNT 1  /* With an intact disk. */
#endif
#ifndef HAS_DESTRUCTION
#define HAS_DESTRUCTION (GENERATION_COUNT == 1)  /* If 0, each node returns after its loss. */
#endif
#define MAX_LENGTH (GENERATION_COUNT + 1)

mtype:variant = { Unmodified,
  MutantOwnerIgnoresRestarts,
  MutantRenewBeforeElection,
  MutantForceWithoutElection,
  MutantEmptyDiskIsIntact,
  MutantLeaderForgetsLoss,
  MutantCommitUndecidedFence,
  MutantCommitUndecidedClose,  /* GENERATION_COUNT=2 ELECTION_COUNT=2 RESTART_COUNT=0 */
  MutantDepartWithoutTombstone,  /* GENERATION_COUNT=2 ELECTION_COUNT=2 LOSS_COUNT=0 RESTART_COUNT=0 */
  MutantNonVoterCounts,  /* GENERATION_COUNT=2 ELECTION_COUNT=2 LOSS_COUNT=0 RESTART_COUNT=0 */
  WitnessAnswerAfterTwoLossesInTurn,
  WitnessLossIsDetected,
  WitnessForcedOwnerContinues,
  WitnessNonVoterCommits  /* GENERATION_COUNT=2 ELECTION_COUNT=2 LOSS_COUNT=0 RESTART_COUNT=0 */
}
#include "variant.pml"

/* Sets of nodes are bit masks. Node 0 is the owner. Generation 1 has the voters 0 to 2. Generation 2 has the voters
   2 to 4 and the owner without a vote, so node 1 leaves. */
#define SERVER_COUNT (1 + 2 * GENERATION_COUNT)
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) >> (node)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MEMBERS(generation) (generation == 1 -> 7 : 29)
#define VOTERS(generation) (generation == 1 -> 7 : 28)
/* The members whose votes and acknowledgements count. */
#define SUPPORTERS(generation) (IS(MutantNonVoterCounts) -> MEMBERS(generation) : VOTERS(generation))

/* The entries are the digits of `log` in base 4, and the last one is the least significant. */
#define Void 0
#define Record 1
#define Fence 2
#define Close 3
#define ENTRY(log, age) (((log) >> (2 * (age))) & 3)
#define COUNT(log, kind) ((ENTRY(log, 0) == kind) + (ENTRY(log, 1) == kind) + (ENTRY(log, 2) == kind))

#define NoCopy 0
#define Tombstone 3
typedef Node {
  byte generation;  /* Or one of the two above. */
  byte promised_term, accepted_term;
  byte log, length;  /* From the start of generation 1. */
  byte decided_length;
  bool is_intact, is_leader, is_forced;
  byte restarted_nodes  /* Since this leader's election. */
}
Node nodes[SERVER_COUNT];

/* For each generation, the nodes whose process or disk is not the one that it names. */
byte new_processes[3], new_disks[3];
byte destroyed_nodes;
byte snapshot_log, snapshot_length;  /* Of generation 2. */
byte election_count, loss_count, restart_count;

#define IS_OWNER(node) (node == 0 && !HAS(new_processes[1], 0))
/* A majority of originals or all voters. After a forced recovery, also all voters that remain. */
#define IS_QUORUM(node, set) \
  (SIZE(set & ~new_processes[nodes[node].generation]) >= 2 || set == VOTERS(nodes[node].generation) || \
   (nodes[node].is_forced && set == (VOTERS(nodes[node].generation) & ~destroyed_nodes)))

/* What the client has been told. */
byte acknowledged_count, final_count;
bool has_final_count;

byte other, best, lost_nodes;  /* Temporaries, zero between steps. */
#define STEP(transition) d_step { transition; other = 0; best = 0; lost_nodes = 0 }
