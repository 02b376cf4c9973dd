# Replay omitted archived entries whose commit it could have proved

**Found by** independent models testing archives, and a model reviewing [the first fix](archive-last-entry.md).

**Symptom.** After a disk's replacement, replay omitted the archive's last entries if a gap, a new term or a new generation followed. If that segment had been compacted while its generation was open, it omitted all of that generation's entries in it.

**Cause.** Their commit marks were lost with the disk, and replay accepted only the adjacent entry of the same term as proof. Compaction removes the marks, and leaves the listing of open entries to the next segment.

**Fix.** Replay takes those entries from the segment's table, and compares all unmarked entries with the next committed one, however far away:

| That entry | Why they are committed |
|---|---|
| Has the same generation and term | One leader wrote both |
| Has a position that leaves no index for a command between them | Every term appends the same batches, and only a fence changes their records |

A temporary check compared each inferred entry with the final log under `RandomFaultTest`'s faults. All of 219,000 inferences were right, and so were the 576 across terms. None of the 5,600 replaced entries was inferred. No cost.

**Limit.** If a command and a new term or generation lie between, or no later entry is left, two histories leave the same files: the entry was committed, or a fence replaced it and its client sent the order again.
Returning it could repeat an order, so replay omits it and reports damage.

**Tests.** `ArchiveGapTest`. `EntryThatAnotherTermHasReplacedIsOmittedAndReported` has the second history.
