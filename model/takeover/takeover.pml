/* One session that moves among edges by takeovers, beside handoffs, automatic resumes and edges that pause at any
   step. docs/internals/model.md explains the abstractions. */

#ifndef EDGE_COUNT
#define EDGE_COUNT 3       /* Each TCP connection of the terminal has an edge of its own. */
#endif
#ifndef OWNERSHIP_COUNT
#define OWNERSHIP_COUNT 4
#endif
#define ORDER_COUNT 2

mtype:variant = { Unmodified,
  MutantNoTakeoverRecord,
  MutantIgnoreHandoffTarget,
  MutantIgnoreResumedSuccessor,
  MutantTakeoverWithoutComparison,
  MutantReuseGeneration,  /* EDGE_COUNT=4 OWNERSHIP_COUNT=2 */
  MutantAcceptReplayedToken,
  WitnessChainOfThree,
  WitnessPausedEdgeIsDenied,
  WitnessTakeoverIsReplaced
}
#include "variant.pml"

#define NONE 255
#define TAKEOVER 254

/* A row of a log. Ownerships are numbered in the order of their epochs. */
typedef Row {
  bool is_activated, is_fenced, is_released;
  byte edge, generation, end_offset;
  byte handoff_target = NONE;
  byte successor = NONE;  /* An ownership, or TAKEOVER. */
  byte successor_generation, requester;
}
Row rows[OWNERSHIP_COUNT];
byte row_count = 1;

mtype:phase = { Unused, TakingOver, Proposing, TakenOver, Resuming, Activating, Connected, Stopped }
typedef Edge {
  mtype:phase phase = Unused;
  byte row;               /* Its owner, its predecessor, or the ownership that it queries. */
  byte generation;        /* Of its token, and then of its takeover. */
  byte examined, examined_generation;
  byte attempt;
}
Edge edges[EDGE_COUNT];

byte terminal_edge, accepted_edge, token_row, token_generation, saved_count, hop_count;
hidden byte item;

#define SELF edges[edge]
#define ROW rows[SELF.row]
#define IS_OWNER(row) (rows[row].is_activated && !rows[row].is_fenced && !rows[row].is_released)
#define NEXT (ROW.successor != NONE && !(IS(MutantIgnoreResumedSuccessor) && ROW.successor != TAKEOVER) -> ROW.successor : \
  (IS(MutantIgnoreHandoffTarget) -> NONE : ROW.handoff_target))
#define IS_VOID(row) ((row) >= TAKEOVER || (rows[row].is_fenced && !rows[row].is_activated))

inline add_row() {
  rows[row_count].edge = edge;
  rows[row_count].generation = SELF.generation;
  row_count++
}

inline activate_row(next) {
  for (item : 0 .. OWNERSHIP_COUNT - 1) { assert(!IS_OWNER(item)) }
  rows[next].is_activated = true;
  rows[next].end_offset = ROW.end_offset
}

/* The terminal's edge reports the final offset and a new token. */
inline report_takeover() {
  SELF.phase = TakenOver;
  SELF.examined = 0;
  SELF.examined_generation = 0
}

inline step_takeover() {
  if
  :: !ROW.is_fenced ->
    assert(ROW.generation <= SELF.generation);  /* A replayed token interrupts no later generation. */
    ROW.is_fenced = true
  :: ROW.is_fenced && NEXT < TAKEOVER && rows[NEXT].generation > SELF.generation && !IS(MutantAcceptReplayedToken) ->
    assert(edge != terminal_edge);
    SELF.phase = Stopped
  :: ROW.is_fenced && IS_VOID(NEXT) ->
    SELF.examined = ROW.successor;
    SELF.examined_generation = ROW.successor_generation;
    SELF.phase = Proposing
  :: else ->
    assert(rows[NEXT].generation <= SELF.generation);
    rows[NEXT].is_fenced = true;
    if
    :: rows[NEXT].is_activated ->
      SELF.row = NEXT;
      if :: IS(WitnessChainOfThree) -> hop_count++ :: else fi;
      WITNESS(WitnessChainOfThree, hop_count == 2 && edge == 1)
    :: else
    fi
  fi
}

inline commit_takeover() {
  if
  :: (ROW.successor == SELF.examined && ROW.successor_generation == SELF.examined_generation) ||
     IS(MutantTakeoverWithoutComparison) ->
    WITNESS(WitnessTakeoverIsReplaced, ROW.successor == TAKEOVER && ROW.requester > edge);
    SELF.generation = (IS(MutantReuseGeneration) -> SELF.generation : MAX(SELF.generation, ROW.successor_generation)) + 1;
    if
    :: !IS(MutantNoTakeoverRecord) ->
      ROW.successor = TAKEOVER;
      ROW.successor_generation = SELF.generation;
      ROW.requester = edge
    :: else
    fi;
    report_takeover()
  :: else -> SELF.phase = TakingOver
  fi
}

/* As in the failover model. An epoch of a lower generation is lower. */
inline commit_resume() {
  if
  :: ROW.successor_generation > SELF.generation ->
    WITNESS(WitnessPausedEdgeIsDenied, edge == 1 && accepted_edge == 2);
    SELF.phase = Stopped
  :: else ->
    if
    :: ROW.successor < TAKEOVER && rows[ROW.successor].is_activated -> SELF.phase = Stopped
    :: ROW.successor < TAKEOVER && !rows[ROW.successor].is_activated && !rows[ROW.successor].is_fenced ->
      rows[ROW.successor].is_fenced = true
    :: IS_VOID(ROW.successor) ->
      SELF.attempt = row_count;
      ROW.successor = row_count;
      ROW.successor_generation = SELF.generation;
      add_row();
      SELF.phase = Activating
    fi
  fi
}

active [EDGE_COUNT] proctype run_edge() {
  byte edge = _pid;
end:
  do
  :: d_step { edge == 0 && SELF.phase == Unused -> SELF.phase = Connected; rows[0].is_activated = true }
  /* The terminal gives up its connection, whose edge continues. */
  :: d_step { edge == terminal_edge + 1 && edges[0].phase != Unused ->
       terminal_edge = edge;
       SELF.phase = TakingOver;
       SELF.row = token_row;
       SELF.generation = token_generation }
  :: atomic { SELF.phase == TakingOver -> step_takeover() }
  :: d_step { SELF.phase == Proposing -> commit_takeover() }
  /* ACCEPT arrives, and the terminal continues. The edge may read CONTINUE at any later time. */
  :: d_step { SELF.phase == TakenOver && edge == terminal_edge ->
       assert(ROW.end_offset == saved_count);
       accepted_edge = edge;
       token_row = SELF.row;
       token_generation = SELF.generation;
       SELF.phase = Resuming }
  :: d_step { SELF.phase == Resuming && row_count < OWNERSHIP_COUNT -> commit_resume() }
  :: d_step { SELF.phase == Activating && !rows[SELF.attempt].is_fenced ->
       activate_row(SELF.attempt);
       SELF.row = SELF.attempt;
       SELF.attempt = 0;
       SELF.phase = Connected }
  :: d_step { SELF.phase == Activating -> rows[SELF.attempt].is_fenced = true; SELF.attempt = 0; SELF.phase = Resuming }
  :: d_step { SELF.phase == Connected && IS_OWNER(SELF.row) && saved_count < ORDER_COUNT ->
       assert(edge >= accepted_edge && ROW.end_offset == saved_count);
       ROW.end_offset++;
       saved_count++ }
  :: d_step { SELF.phase == Connected && edge == terminal_edge ->
       token_row = SELF.row;
       token_generation = SELF.generation }
  /* A handoff: the source's last batch records the target, which may be activated after the source's fence. */
  :: d_step { SELF.phase == Connected && IS_OWNER(SELF.row) && row_count < OWNERSHIP_COUNT ->
       ROW.handoff_target = row_count;
       ROW.is_released = true;
       add_row() }
  :: d_step { SELF.phase == Connected && ROW.handoff_target != NONE && !rows[ROW.handoff_target].is_fenced ->
       activate_row(ROW.handoff_target);
       SELF.row = ROW.handoff_target }
  /* The edge suspects its owner, fences it and any target, and resumes by itself. */
  :: d_step { SELF.phase == Connected ->
       ROW.is_fenced = true;
       if :: ROW.handoff_target != NONE -> rows[ROW.handoff_target].is_fenced = true :: else fi;
       SELF.phase = Resuming }
  od
}
