/* One account with two connections, through moves, failovers and pauses, over logs that keep what they have
   committed. docs/internals/model.md explains the abstractions. */

#ifndef GATEWAY_COUNT
#define GATEWAY_COUNT 2
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 3  /* Each epoch after the first is one claim. */
#endif
#ifndef ORDER_COUNT
#define ORDER_COUNT 2  /* Turns that nodes may run, committed or not. */
#endif
#ifndef RELOCATION_COUNT
#define RELOCATION_COUNT 2  /* Handoffs and resumes of connections. */
#endif
#define CONNECTION_COUNT 2
#define BIT(epoch) (1 << (epoch))

mtype:variant = { Unmodified,
  MutantTurnWithoutAccount,
  MutantKeepAccountAfterVoidTurn,
  MutantKeepConnectionAfterVoidTurn,
  MutantGrantWithoutFence,
  MutantActivateAfterFence,
  MutantReplaceUnfencedSuccessor,
  MutantReplaceActivatedSuccessor,
  MutantResumeWithoutCompare,
  MutantRetireBeforeActivation,
  MutantRetireNewestFirst,  /* MAX_EPOCH=4 ORDER_COUNT=1 RELOCATION_COUNT=1 */
  MutantExpireRowWithState,
  WitnessOrdersOnTwoNodes,
  WitnessPausedOwnerRunsTurn,
  WitnessTurnOfOtherConnectionIsVoid,
  WitnessSuccessorIsReplaced
}
#include "variant.pml"

/* What the log of each epoch's node has committed. `has_state` lasts from the activation until RETIRE. */
typedef Row {
  bool has_state, is_fenced;
  byte order_count;  /* The account's state. */
  byte successor
}
Row rows[MAX_EPOCH + 1];

/* A grant stays available, like a delayed message. `predecessors` is the set of rows to retire. */
typedef Claim {
  bool is_granted;
  bool is_replaceable;  /* Some holder has had the answer that it was never activated. */
  byte order_count, predecessors, granting_epoch
}
Claim claims[MAX_EPOCH + 1];

/* A node learns of a fence only when it appends a batch, so it also behaves like a paused owner. */
typedef Node {
  byte epoch;  /* Of its claim or ownership. */
  bool is_owner, is_activation_pending;
  byte order_count, predecessors;
  bool has_session[CONNECTION_COUNT];
  bool is_session_fenced[CONNECTION_COUNT];
  /* The uncommitted turns, each a batch, oldest first. */
  byte turn_count;
  byte turn_connections[ORDER_COUNT];
  byte turn_results[ORDER_COUNT]
}
Node nodes[GATEWAY_COUNT];

byte last_epoch = 1, run_count, relocation_count;
byte saved_count;      /* Of the committed orders. */
byte activated_epoch = 1;
byte delivering_nodes;
hidden byte item;

/* P7: the newest activated row exists, and its state counts exactly the saved orders. */
#define CHECK_STATE assert(rows[activated_epoch].has_state && rows[activated_epoch].order_count == saved_count)

#define NODE nodes[node]
#define OWN_ROW rows[NODE.epoch]
#define IS_IDLE (NODE.turn_count == 0 && !NODE.is_activation_pending)
#define CAN_RUN_TURN(connection) (NODE.has_session[connection] && run_count < ORDER_COUNT && \
  (NODE.is_owner || IS(MutantTurnWithoutAccount)))

inline run_turn(connection) {
  WITNESS(WitnessPausedOwnerRunsTurn, NODE.epoch < activated_epoch);
  run_count++;
  NODE.order_count++;
  NODE.turn_connections[NODE.turn_count] = connection;
  NODE.turn_results[NODE.turn_count] = NODE.order_count;
  NODE.turn_count++
}

/* A turn is void as a whole: if one of its two rows is fenced, the owner fences the other. */
#define IS_SESSION_FENCED NODE.is_session_fenced[NODE.turn_connections[0]]
inline commit_turn() {
  WITNESS(WitnessTurnOfOtherConnectionIsVoid,
          OWN_ROW.is_fenced && !IS_SESSION_FENCED && NODE.is_session_fenced[1 - NODE.turn_connections[0]]);
  OWN_ROW.is_fenced = OWN_ROW.is_fenced || (IS_SESSION_FENCED && !IS(MutantKeepAccountAfterVoidTurn));
  IS_SESSION_FENCED = IS_SESSION_FENCED || (OWN_ROW.is_fenced && !IS(MutantKeepConnectionAfterVoidTurn));
  if
  :: !IS_SESSION_FENCED ->
    assert(NODE.epoch == activated_epoch);
    saved_count++;
    delivering_nodes = delivering_nodes | (IS(WitnessOrdersOnTwoNodes) -> BIT(node) : 0);
    WITNESS(WitnessOrdersOnTwoNodes, delivering_nodes == 3)
  :: else
  fi;
  OWN_ROW.order_count = (OWN_ROW.is_fenced -> OWN_ROW.order_count : NODE.turn_results[0]);
  CHECK_STATE;
  NODE.turn_count--;
  for (item : 0 .. ORDER_COUNT - 1) {
    NODE.turn_connections[item] = (item < NODE.turn_count -> NODE.turn_connections[item + 1] : 0);
    NODE.turn_results[item] = (item < NODE.turn_count -> NODE.turn_results[item + 1] : 0)
  }
  skip  /* A loop cannot end a d_step. */
}

inline commit_activation() {
  NODE.is_activation_pending = false;
  if
  :: !OWN_ROW.is_fenced || IS(MutantActivateAfterFence) ->
    assert(claims[NODE.epoch].granting_epoch == activated_epoch);  /* There is one chain. */
    activated_epoch = NODE.epoch;
    OWN_ROW.has_state = true;
    OWN_ROW.order_count = claims[NODE.epoch].order_count;
    claims[NODE.epoch].predecessors = NODE.predecessors;
    CHECK_STATE
  :: else
  fi
}

/* The oldest first, so that a row whose predecessor still names it as the successor never lacks its state. */
inline retire_predecessor() {
  item = (IS(MutantRetireNewestFirst) -> MAX_EPOCH : 1);
  do
  :: NODE.predecessors & BIT(item) -> break
  :: else -> item = (IS(MutantRetireNewestFirst) -> item - 1 : item + 1)
  od;
  rows[item].has_state = false;
  NODE.predecessors = NODE.predecessors & ~BIT(item);
  CHECK_STATE
}

/* A handoff is a resume without uncommitted turns. The account does not have to move with the connection. */
#define CAN_RECEIVE(connection) (!NODE.has_session[connection] && relocation_count < RELOCATION_COUNT)
inline receive_session(connection) {
  relocation_count++;
  for (item : 0 .. GATEWAY_COUNT - 1) { nodes[item].is_session_fenced[connection] = item != node }
  NODE.has_session[connection] = true
}
#define CAN_DROP(connection) (NODE.has_session[connection] && NODE.is_session_fenced[connection] && IS_IDLE)

proctype run_node(byte node) {
end:
  do
  :: d_step { CAN_RUN_TURN(0) -> run_turn(0) }
  :: d_step { CAN_RUN_TURN(1) -> run_turn(1) }
  :: d_step { NODE.turn_count > 0 && !NODE.is_activation_pending -> commit_turn() }
  :: d_step { CAN_RECEIVE(0) -> receive_session(0) }
  :: d_step { CAN_RECEIVE(1) -> receive_session(1) }
  :: d_step { CAN_DROP(0) -> NODE.has_session[0] = false }
  :: d_step { CAN_DROP(1) -> NODE.has_session[1] = false }
  :: d_step {  /* A claim, which abandons the previous one. */
    IS_IDLE && last_epoch < MAX_EPOCH && (!NODE.is_owner || OWN_ROW.is_fenced) ->
    last_epoch++;
    NODE.epoch = last_epoch;
    NODE.is_owner = false;
    NODE.order_count = 0;
    NODE.predecessors = 0
  }
  :: d_step {
    !NODE.is_owner && claims[NODE.epoch].is_granted ->
    NODE.is_owner = true;
    NODE.is_activation_pending = true;
    NODE.order_count = claims[NODE.epoch].order_count;
    NODE.predecessors = claims[NODE.epoch].predecessors
  }
  :: d_step { NODE.is_activation_pending -> commit_activation() }
  :: d_step {
    NODE.predecessors != 0 && (OWN_ROW.has_state || IS(MutantRetireBeforeActivation)) -> retire_predecessor()
  }
  od
}

/* RESUME commits some time after its proposer has examined the successor `replaced`, which may be 0. */
#define ROW rows[epoch]
#define CAN_RESUME(replaced) (ROW.has_state && (ROW.is_fenced || IS(MutantGrantWithoutFence)) && \
  claimed <= last_epoch && claimed > MAX(epoch, ROW.successor) && !claims[claimed].is_granted && \
  (replaced == 0 || claims[replaced].is_replaceable))
inline commit_resume() {
  WITNESS(WitnessSuccessorIsReplaced, ROW.successor != 0);
  ROW.successor = claimed;
  claims[claimed].is_granted = true;
  claims[claimed].granting_epoch = epoch;
  claims[claimed].order_count = ROW.order_count;
  claims[claimed].predecessors = claims[epoch].predecessors | BIT(epoch)
}

proctype run_grant(byte epoch; byte claimed) {
end:
  do
  :: d_step { CAN_RESUME(ROW.successor) || (IS(MutantResumeWithoutCompare) && CAN_RESUME(0)) -> commit_resume() }
  od
}

/* A fence may commit at any time: for a move, after a silence, or as part of a seal. A retired row, an expired one
   and one that was never activated all give the same answer. */
proctype run_log(byte epoch) {
end:
  do
  :: d_step { epoch <= last_epoch && !ROW.is_fenced -> ROW.is_fenced = true }
  :: d_step {
    claims[epoch].is_granted && !claims[epoch].is_replaceable &&
    (ROW.is_fenced || IS(MutantReplaceUnfencedSuccessor)) &&
    (!ROW.has_state || IS(MutantReplaceActivatedSuccessor)) -> claims[epoch].is_replaceable = true
  }
  :: d_step { IS(MutantExpireRowWithState) && ROW.is_fenced && ROW.has_state -> ROW.has_state = false; CHECK_STATE }
  od
}

init {
  byte first, second;
  atomic {
    rows[1].has_state = true;
    nodes[0].epoch = 1;
    nodes[0].is_owner = true;
    nodes[0].has_session[0] = true;
    nodes[0].has_session[1] = true;
    for (first : 0 .. GATEWAY_COUNT - 1) { run run_node(first) }
    for (first : 1 .. MAX_EPOCH) {
      run run_log(first);
      for (second : first + 1 .. MAX_EPOCH) { run run_grant(first, second) }
    }
  }
}
