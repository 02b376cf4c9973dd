/* A planned design: one member's rolling checkpoints, its journal and its recovery. The table has the dependencies of
   OwnershipTable. docs/internals/model.md explains the abstractions. */

#ifndef ENTRY_COUNT
#define ENTRY_COUNT 3
#endif

mtype:variant = { Unmodified,
  MutantReplayIgnoresRowIndex,
  MutantSkipWholeEntry,
  MutantDeletedRowKeepsImage,
  MutantAbsentRowHasNoIndex,
  MutantPartsFromLiveRow,
  MutantSealFromPassEnd,
  MutantHorizonFromPassBegin,
  MutantImageOfUncommittedEntry,
  MutantPassOvertakesEntries,
  MutantServeBeforePassEnd,
  MutantReleaseToPassEnd,
  MutantReleaseBeforePassIsSynced,
  MutantImageIsEntry,
  WitnessRecoveryFromThreeIndexes,
  WitnessCrashBeforeTruncationIsSynced
}
#include "variant.pml"

#define ROW_COUNT 2
/* RecordsOfBoth is one batch with records of both rows. Restate exists only in a mutant. */
mtype:entry = { RecordsOfBoth, RecordsOfFirst, EndOfSecond, FenceOfFirst, FenceOfSecond, ResumeOfFirst, Expire, Seal, Restate }

/* An absent row is all zeros. Each record changes both parts, which a large row saves in separate batches. */
typedef Row { byte first_part, second_part, end_position; bool is_fenced, has_successor }
typedef Table { Row rows[ROW_COUNT]; byte position, horizon; bool is_sealed }
typedef Pass {
  Table image;
  byte begin_index, end_index;  /* The applied index at the pass's first and last step. */
  byte row_indexes[ROW_COUNT]   /* The image of the row, or its absence, includes the entries before it. */
}

/* The entries that commit. After them, memory and journal can each have one that a later leader replaces: a batch
   of a paused owner. */
byte log[ENTRY_COUNT];
byte log_length;
Table initial_table;

/* The member's memory. */
Table table;
byte applied_index, memory_end;
bool memory_has_stale_entry;
Pass pass;
byte pass_step;

/* Its disk. A crash keeps a prefix of the writes, so a write is the step in which it becomes durable. */
byte journal_begin, journal_end;
bool journal_has_stale_entry;
Pass complete_pass;

/* Temporaries, zero between steps. */
Table expected, empty_table;
Pass empty_pass;
byte key, index, kind;

inline copy_row(destination, source) {
  destination.first_part = source.first_part;
  destination.second_part = source.second_part;
  destination.end_position = source.end_position;
  destination.is_fenced = source.is_fenced;
  destination.has_successor = source.has_successor
}

inline copy_table(to_table, from_table) {
  for (key : 0 .. ROW_COUNT - 1) { copy_row(to_table.rows[key], from_table.rows[key]) }
  to_table.position = from_table.position;
  to_table.horizon = from_table.horizon;
  to_table.is_sealed = from_table.is_sealed
}

inline copy_pass(to_pass, from_pass) {
  copy_table(to_pass.image, from_pass.image);
  to_pass.begin_index = from_pass.begin_index;
  to_pass.end_index = from_pass.end_index;
  for (key : 0 .. ROW_COUNT - 1) { to_pass.row_indexes[key] = from_pass.row_indexes[key] }
}

/* Applies `kind` to the header, and to the rows in the bit mask `keys`. */
#define ROW target.rows[key]
#define MARK_ENDED ROW.end_position = (ROW.end_position == 0 -> target.position : ROW.end_position)
inline apply_entry(target, keys) {
  target.position = target.position + (kind == RecordsOfBoth || kind == RecordsOfFirst || kind == EndOfSecond);
  target.is_sealed = target.is_sealed || kind == Seal;
  for (key : 0 .. ROW_COUNT - 1) {
    if
    :: ((keys) >> key & 1) == 0
    :: else ->
      if
      :: kind == RecordsOfBoth || (kind == RecordsOfFirst && key == 0) -> ROW.first_part++; ROW.second_part++
      :: kind == EndOfSecond && key == 1 && ROW.first_part < 2 -> copy_row(ROW, empty_table.rows[0])
      :: kind == EndOfSecond && key == 1 && ROW.first_part >= 2 -> MARK_ENDED
      :: kind == (key == 0 -> FenceOfFirst : FenceOfSecond) -> ROW.is_fenced = true; MARK_ENDED
      :: kind == ResumeOfFirst && key == 0 && ROW.first_part > 0 && (ROW.is_fenced || target.is_sealed) ->
        ROW.has_successor = true;
        MARK_ENDED
      :: kind == Expire && ROW.end_position != 0 ->
        target.horizon = MAX(target.horizon, ROW.end_position);
        copy_row(ROW, empty_table.rows[0])
      :: else
      fi
    fi
  }
}
#define ALL_KEYS 3

inline compute_table(entry_count) {
  copy_table(expected, initial_table);
  for (index : 0 .. entry_count - 1) { kind = log[index]; apply_entry(expected, ALL_KEYS) }
}

#define IS_EQUAL(field) (table.field == expected.field)
inline check_table() {
  compute_table(applied_index);
  assert(IS_EQUAL(position) && IS_EQUAL(horizon) && IS_EQUAL(is_sealed));
  for (key : 0 .. ROW_COUNT - 1) {
    assert(IS_EQUAL(rows[key].first_part) && IS_EQUAL(rows[key].second_part) && IS_EQUAL(rows[key].end_position) &&
           IS_EQUAL(rows[key].is_fenced) && IS_EQUAL(rows[key].has_successor))
  }
}

#define STEP(transition) d_step { transition; copy_table(expected, empty_table); key = 0; index = 0; kind = 0 }

/* --- The log group --- */

#define IS_OPEN(row_key) (expected.rows[row_key].end_position == 0)
proctype run_leader(byte next_kind) {
end:
  do
  :: STEP(
      log_length < ENTRY_COUNT && memory_end == log_length ->
      compute_table(log_length);
      if
      :: (expected.is_sealed && next_kind != ResumeOfFirst) ||
         ((next_kind == RecordsOfBoth || next_kind == RecordsOfFirst) && !IS_OPEN(0)) ||
         ((next_kind == RecordsOfBoth || next_kind == EndOfSecond) && !IS_OPEN(1)) ||
         (next_kind == Restate && (!IS(MutantImageIsEntry) || table.rows[0].is_fenced))
      :: else ->
        log[log_length] = next_kind;
        log_length++;
        memory_end++;
        memory_has_stale_entry = false
      fi
    )
  od
}

/* --- The member --- */

#define HAS_IMAGE_OF(row_key) (index < complete_pass.row_indexes[row_key])
#define REPLAYED_KEYS \
  (IS(MutantReplayIgnoresRowIndex) -> ALL_KEYS : \
    (IS(MutantSkipWholeEntry) && (HAS_IMAGE_OF(0) || HAS_IMAGE_OF(1)) -> 0 : !HAS_IMAGE_OF(0) | !HAS_IMAGE_OF(1) << 1))

/* It ignores an incomplete pass. The end of the complete one shows that the entries before it are committed. */
inline recover_table() {
  copy_table(table, complete_pass.image);
  applied_index = (IS(MutantServeBeforePassEnd) -> complete_pass.begin_index : complete_pass.end_index);
  assert(journal_begin <= complete_pass.begin_index && applied_index <= journal_end + journal_has_stale_entry);
  for (index : complete_pass.begin_index .. applied_index - 1) {
    kind = (index < journal_end -> log[index] : RecordsOfBoth);
    apply_entry(table, REPLAYED_KEYS)
  }
  memory_end = journal_end;
  memory_has_stale_entry = journal_has_stale_entry;
  copy_pass(pass, empty_pass);
  pass_step = 0
}

#define IS_ABSENT(row) (row.first_part == 0 && row.end_position == 0)
/* It takes all parts of the image at once, and pins them until they are written. */
inline capture_row(row_key) {
  copy_table(expected, table);
  pass.row_indexes[row_key] = applied_index;
  if
  :: IS(MutantImageOfUncommittedEntry) && memory_has_stale_entry && applied_index == memory_end ->
    kind = RecordsOfBoth;
    apply_entry(expected, ALL_KEYS);
    pass.row_indexes[row_key]++
  :: IS(MutantDeletedRowKeepsImage) && IS_ABSENT(table.rows[row_key]) ->
    copy_table(expected, complete_pass.image);
    pass.row_indexes[row_key] = complete_pass.row_indexes[row_key]
  :: IS(MutantAbsentRowHasNoIndex) && IS_ABSENT(table.rows[row_key]) -> pass.row_indexes[row_key] = 0
  :: else
  fi;
  copy_row(pass.image.rows[row_key], expected.rows[row_key]);
  pass_step++
}

proctype run_member() {
end:
  do
  :: STEP(memory_end < log_length -> memory_end++; memory_has_stale_entry = false)
  :: STEP(memory_end == log_length && log_length < ENTRY_COUNT && !memory_has_stale_entry -> memory_has_stale_entry = true)
  :: STEP(  /* The other members can commit an entry before this one has written it. */
      applied_index < memory_end ->
      kind = log[applied_index];
      apply_entry(table, ALL_KEYS);
      table.rows[0].is_fenced = table.rows[0].is_fenced && kind != Restate;
      applied_index++;
      check_table()
    )
  :: STEP(journal_end < memory_end -> journal_end++; journal_has_stale_entry = false)
  :: STEP(journal_end == memory_end && memory_has_stale_entry && !journal_has_stale_entry -> journal_has_stale_entry = true)
  :: STEP(  /* A crash. */
      WITNESS(WitnessCrashBeforeTruncationIsSynced, journal_has_stale_entry && applied_index > journal_end);
      WITNESS(WitnessRecoveryFromThreeIndexes,
              complete_pass.begin_index < complete_pass.row_indexes[0] &&
              complete_pass.row_indexes[0] < complete_pass.row_indexes[1]);
      recover_table();
      check_table()
    )
  od
}

proctype run_checkpointer() {
end:
  do
  :: STEP(
      pass_step == 0 ->
      pass.begin_index = applied_index;
      pass.image.position = table.position;
      pass.image.is_sealed = table.is_sealed;
      pass.image.horizon = IS(MutantHorizonFromPassBegin) * table.horizon;
      pass_step++
    )
  :: STEP(pass_step == 1 -> capture_row(0); pass_step = pass_step + !IS(MutantPartsFromLiveRow))
  :: STEP(pass_step == 2 -> pass.image.rows[0].second_part = table.rows[0].second_part; pass_step++)
  :: STEP(pass_step == 3 -> capture_row(1))
  :: STEP(
      pass_step == 4 && (journal_end >= applied_index || IS(MutantPassOvertakesEntries)) ->
      pass.end_index = applied_index;
      pass.image.is_sealed = (IS(MutantSealFromPassEnd) -> table.is_sealed : pass.image.is_sealed);
      pass.image.horizon = (IS(MutantHorizonFromPassBegin) -> pass.image.horizon : table.horizon);
      copy_pass(complete_pass, pass);
      copy_pass(pass, empty_pass);
      pass_step = 0;
      journal_begin = (IS(MutantReleaseToPassEnd) -> complete_pass.end_index : complete_pass.begin_index)
    )
  :: STEP(IS(MutantReleaseBeforePassIsSynced) && pass_step == 4 -> journal_begin = pass.begin_index)
  od
}

init {
  atomic {
    /* Each row begins absent, open or fenced. */
    initial_table.position = 1;
    for (key : 0 .. ROW_COUNT - 1) {
      if
      :: true
      :: initial_table.rows[key].first_part = 1
      :: initial_table.rows[key].first_part = 1; initial_table.rows[key].is_fenced = true
      fi;
      initial_table.rows[key].second_part = initial_table.rows[key].first_part;
      initial_table.rows[key].end_position = initial_table.rows[key].is_fenced
    }
    copy_table(table, initial_table);
    copy_table(complete_pass.image, initial_table);
    for (kind : 1 .. RecordsOfBoth) { run run_leader(kind) }
    key = 0;
    kind = 0;
    run run_member();
    run run_checkpointer()
  }
}
