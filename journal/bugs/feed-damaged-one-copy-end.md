# The feed ignored the damaged end of a log with one copy

**Found by.** An independent model testing storage.

**Symptom.** After a segment was truncated, `hst log` printed 88 of 200 orders and exited with status 0, although recovery had reported the damage.

**Cause.** The last readable batch counted as the log's end.

**Fix.** Each process already stores its verdict on its predecessor in its first batch. A start now reads those batches, one for each retained process, and the feed sees a missing entry behind an uncertain end. Cost: a copy of a crashed directory blocks the feed too, until `--skip-missing`.

**Test.** `LostEntriesTest.DamagedEndOfAOneCopyLogBlocksUnlessSkipped`.
