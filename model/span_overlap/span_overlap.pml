/* Two overlapping spans/ records, and chunks whose bounds differ from theirs and between holders, as after a conversion
   or a rollback. The spans model has the faults; this one checks the rule by which a node unlinks a chunk. */

#define NODE_COUNT 3
#define REPLICA_COUNT 2
#ifndef WRITE_COUNT
#define WRITE_COUNT 3  /* Holders that the controller adds. */
#endif

mtype:variant = { Unmodified,
  MutantUnlinkByOneSpan,
  MutantUnlinkWithoutRecord,
  MutantSpareUnlinks,
  WitnessFetchedChunkExceedsSpan
}
#include "variant.pml"

/* Sets of the three entries, of chunks and of nodes are bit masks. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define SPAN_ENTRIES(span) (3 << (span))
#define CHUNK_COUNT 4
#define CHUNK_ENTRIES(chunk) (chunk == 0 -> 1 : (chunk == 1 -> 6 : (chunk == 2 -> 3 : 4)))
#define ENTRIES(node) (HAS(chunks[node], 0) | HAS(chunks[node], 1) * 6 | HAS(chunks[node], 2) * 3 | HAS(chunks[node], 3) * 4)
#define COPY_COUNT(entry) (HAS(ENTRIES(0), entry) + HAS(ENTRIES(1), entry) + HAS(ENTRIES(2), entry))

#define UNNAMED 0
#define FORMER 1
#define SPARE 2
#define HOLDER 3
#define ROLE(span) roles[2 * node + (span)]
#define VIEW(span) views[2 * node + (span)]

byte chunks[NODE_COUNT] = { 3, 12, 0 };
byte roles[2 * NODE_COUNT] = { HOLDER, HOLDER, HOLDER, UNNAMED, UNNAMED, UNNAMED };
byte views[2 * NODE_COUNT];
byte confirmed_nodes[2];
byte write_count;

#define STEP(transition) d_step { transition; \
  assert(COPY_COUNT(0) >= REPLICA_COUNT && COPY_COUNT(1) >= REPLICA_COUNT && COPY_COUNT(2) >= REPLICA_COUNT) }

#define SELECT_ENTRIES(min_role) ((VIEW(0) >= min_role) * SPAN_ENTRIES(0) | (VIEW(1) >= min_role) * SPAN_ENTRIES(1))
#define KEPT_ENTRIES SELECT_ENTRIES((IS(MutantSpareUnlinks) -> HOLDER : SPARE))
#define RECORDED_ENTRIES SELECT_ENTRIES(FORMER)
#define FORMER_ENTRIES ((VIEW(0) == FORMER) * SPAN_ENTRIES(0) | (VIEW(1) == FORMER) * SPAN_ENTRIES(1))
#define RELEASED_ENTRIES (IS(MutantUnlinkByOneSpan) -> FORMER_ENTRIES : \
                          (IS(MutantUnlinkWithoutRecord) -> (FORMER_ENTRIES != 0) * 7 : RECORDED_ENTRIES) & ~KEPT_ENTRIES)

proctype run_span(byte node; byte span) {
end:
  do
  :: STEP(  /* A copy target, or a node that has reported a chunk without a record. */
      ROLE(span) != HOLDER && write_count < WRITE_COUNT && VIEW(span) == ROLE(span) ->
      ROLE(span) = HOLDER;
      write_count++
    )
  :: STEP(
      ROLE(span) >= SPARE && SIZE(confirmed_nodes[span] & ~BIT(node)) >= REPLICA_COUNT ->
      ROLE(span) = FORMER;
      confirmed_nodes[span] = confirmed_nodes[span] & ~BIT(node)
    )
  :: STEP(  /* A drain that finds no replacement. */
      ROLE(span) == HOLDER ->
      ROLE(span) = SPARE;
      confirmed_nodes[span] = confirmed_nodes[span] & ~BIT(node)
    )
  :: STEP(VIEW(span) != ROLE(span) -> VIEW(span) = ROLE(span))
  :: STEP(
      VIEW(span) == HOLDER && ROLE(span) == HOLDER && (SPAN_ENTRIES(span) & ~ENTRIES(node)) == 0 ->
      confirmed_nodes[span] = confirmed_nodes[span] | BIT(node)
    )
  od
}

proctype run_chunk(byte node; byte chunk) {
end:
  do
  :: STEP(
      HAS(chunks[0] | chunks[1] | chunks[2], chunk) && (CHUNK_ENTRIES(chunk) & SELECT_ENTRIES(HOLDER) & ~ENTRIES(node)) ->
      chunks[node] = chunks[node] | BIT(chunk);
      WITNESS(WitnessFetchedChunkExceedsSpan, CHUNK_ENTRIES(chunk) & ~RECORDED_ENTRIES)
    )
  :: STEP(
      HAS(chunks[node], chunk) && (CHUNK_ENTRIES(chunk) & ~RELEASED_ENTRIES) == 0 ->
      chunks[node] = chunks[node] & ~BIT(chunk)
    )
  od
}

init {
  byte node, index;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      run run_span(node, 0);
      run run_span(node, 1);
      for (index : 0 .. CHUNK_COUNT - 1) {
        run run_chunk(node, index)
      }
    }
  }
}
