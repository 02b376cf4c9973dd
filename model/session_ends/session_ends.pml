/* The end of one session, and its application to the account, while both move and their nodes pause or crash.
   docs/internals/model.md explains the abstractions. */

#ifndef NODE_COUNT
#define NODE_COUNT 2
#endif
#ifndef BATCH_COUNT
#define BATCH_COUNT 5  /* Of all nodes, committed or not. */
#endif
#ifndef MOVE_COUNT
#define MOVE_COUNT 3  /* Claims of the account, and resumes of the session. */
#endif
#define QUEUE_SIZE 3

mtype:variant = { Unmodified,
  MutantApplyWithoutOpenStage,
  MutantTurnAfterEndedStage,
  MutantOpenOutsideTurn,
  MutantConfirmBeforeCommit,
  MutantConfirmWithoutRecord,
  MutantEndWithoutFence,
  WitnessAppliedEndIsVoid,
  WitnessEndIsAppliedOnAnotherNode,
  WitnessOrderFollowsVoidEnd
}
#include "variant.pml"

mtype:stage = { Unlisted, Open, Ended }
mtype:kind = { Turn, End, AccountChange, Application }

/* A Turn belongs to both rows, an End to the connection's, and the others to the account's. */
typedef Batch {
  mtype:kind kind;
  mtype:stage stage;
  byte handler_count
}

/* A node learns of a fence only when its batches are decided, so it also behaves like a paused one. */
typedef Node {
  bool has_account, is_account_fenced, has_session, is_session_fenced;
  mtype:stage stage;
  byte handler_count;
  byte batch_count;
  Batch batches[QUEUE_SIZE]
}
Node nodes[NODE_COUNT];

/* What the logs have committed. */
mtype:stage saved_stage = Unlisted;
byte saved_handler_count;
bool has_order, has_end, has_void_end;
byte ending_node;
bool is_confirmed;  /* The end's row may expire, so no further notice is certain. */

byte total_batch_count, move_count;
hidden byte item;

/* The handlers of a session that has had a turn commit once, before its end is forgotten. */
#define CHECK_STATE assert(saved_handler_count <= 1 && (!is_confirmed || (saved_stage != Open && saved_handler_count == has_order)))

#define NODE nodes[node]
#define FIRST NODE.batches[0]
#define CAN_APPEND (NODE.batch_count < QUEUE_SIZE && total_batch_count < BATCH_COUNT)

inline append_batch(batch_kind) {
  total_batch_count++;
  NODE.batches[NODE.batch_count].kind = batch_kind;
  NODE.batches[NODE.batch_count].stage = NODE.stage;
  NODE.batches[NODE.batch_count].handler_count = NODE.handler_count;
  NODE.batch_count++
}

/* For a notice of the committed end, or ahead of that commit on the session's own node. */
inline apply_end() {
  if
  :: NODE.stage == Open || (IS(MutantApplyWithoutOpenStage) && NODE.stage == Ended) ->
    WITNESS(WitnessEndIsAppliedOnAnotherNode, has_end && ending_node != node);
    NODE.stage = Ended;
    NODE.handler_count++;
    append_batch(Application);
    is_confirmed = is_confirmed || (has_end && IS(MutantConfirmBeforeCommit))
  :: else ->
    append_batch(Application);
    is_confirmed = is_confirmed || (has_end && NODE.batch_count == 1 && IS(MutantConfirmWithoutRecord))
  fi;
  CHECK_STATE
}

inline remove_first_batch() {
  NODE.batch_count--;
  for (item : 0 .. QUEUE_SIZE - 1) {
    NODE.batches[item].kind = (item < NODE.batch_count -> NODE.batches[item + 1].kind : 0);
    NODE.batches[item].stage = (item < NODE.batch_count -> NODE.batches[item + 1].stage : 0);
    NODE.batches[item].handler_count = (item < NODE.batch_count -> NODE.batches[item + 1].handler_count : 0)
  }
  skip  /* A loop cannot end a d_step. */
}

inline decide_first_batch() {
  if
  :: FIRST.kind == Turn && (NODE.is_account_fenced || NODE.is_session_fenced) ->
    NODE.is_account_fenced = true;
    NODE.is_session_fenced = true
  :: FIRST.kind == End && NODE.is_session_fenced -> has_void_end = true
  :: FIRST.kind == End && !NODE.is_session_fenced ->
    assert(!has_end);
    has_end = true;
    ending_node = node
  :: (FIRST.kind == AccountChange || FIRST.kind == Application) && NODE.is_account_fenced ->
    WITNESS(WitnessAppliedEndIsVoid, FIRST.handler_count > saved_handler_count)
  :: else ->
    assert(FIRST.kind != Turn || (!has_end && saved_handler_count == 0));  /* No order follows the end. */
    WITNESS(WitnessOrderFollowsVoidEnd, FIRST.kind == Turn && has_void_end);
    has_order = has_order || FIRST.kind == Turn;
    saved_stage = FIRST.stage;
    saved_handler_count = FIRST.handler_count;
    is_confirmed = is_confirmed || (FIRST.kind == Application && has_end)
  fi;
  CHECK_STATE;
  remove_first_batch()
}

inline fence_session() {
  for (item : 0 .. NODE_COUNT - 1) { nodes[item].is_session_fenced = true }
  skip
}

proctype run_node(byte node) {
end:
  do
  :: d_step {
    CAN_APPEND && NODE.has_session && NODE.has_account && (NODE.stage != Ended || IS(MutantTurnAfterEndedStage)) ->
    NODE.stage = Open;
    append_batch(Turn)
  }
  :: d_step {
    IS(MutantOpenOutsideTurn) && CAN_APPEND && NODE.has_session && NODE.has_account && NODE.stage == Unlisted ->
    NODE.stage = Open;
    append_batch(AccountChange)
  }
  :: d_step { CAN_APPEND && NODE.has_session -> NODE.has_session = false; append_batch(End) }
  :: d_step {  /* A notice stays available, like a delayed message. */
    CAN_APPEND && NODE.has_account &&
    (has_end || (NODE.batch_count > 0 && NODE.batches[NODE.batch_count - 1].kind == End)) -> apply_end()
  }
  :: d_step { NODE.batch_count > 0 -> decide_first_batch() }
  :: d_step {  /* A crash is a fence of both rows. */
    NODE.is_session_fenced && NODE.is_account_fenced && NODE.batch_count == 0 && (NODE.has_account || NODE.has_session) ->
    NODE.has_account = false;
    NODE.has_session = false
  }
  :: d_step { NODE.has_account && !NODE.is_account_fenced -> NODE.is_account_fenced = true }
  :: d_step {
    NODE.is_account_fenced && NODE.batch_count == 0 && move_count < MOVE_COUNT ->
    move_count++;
    for (item : 0 .. NODE_COUNT - 1) { nodes[item].is_account_fenced = item != node }
    NODE.has_account = true;
    NODE.stage = saved_stage;
    NODE.handler_count = saved_handler_count
  }
  :: d_step {  /* A handoff or a resume. */
    !has_end && !NODE.has_session && NODE.batch_count == 0 && move_count < MOVE_COUNT ->
    move_count++;
    fence_session();
    NODE.has_session = true;
    NODE.is_session_fenced = false
  }
  :: d_step {  /* A member ends the session of a silent owner. */
    !has_end ->
    if
    :: !IS(MutantEndWithoutFence) -> fence_session()
    :: else
    fi;
    has_end = true;
    ending_node = node
  }
  od
}

init {
  byte index;
  atomic {
    nodes[0].has_session = true;
    nodes[0].has_account = true;
    for (index : 0 .. NODE_COUNT - 1) {
      nodes[index].stage = Unlisted;
      nodes[index].is_account_fenced = index != 0;
      nodes[index].is_session_fenced = index != 0;
      run run_node(index)
    }
  }
}
