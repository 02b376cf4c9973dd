# A stalled index write let memory grow without a bound

**Found by** a model [reviewing the tests](../test-strictness.md).

**Symptom.** With one copy, each new ownership stays in memory while a write to the file `index` hangs and the segments' syncs succeed.

**Cause.** `submit_batch()` must not wait, and nothing limited the backlog. A write also waited for a running search, which can read the whole file.

**Fix.** The log fails once a write has taken 60 s and 1,048,576 more ownerships have arrived, as it does after a failed write. Either condition alone is harmless. A search lets a write run between two blocks.
Withholding commits instead would not bound the memory, because each new logon adds an entry before its commit.

**Cost.** Such a node exits, where it had continued until its memory ran out.

**Limit.** Without retention, the lists of segments and extents still grow with the disk's content. Bounding them needs an index on disk. `ExpectedFailureTest.CatalogDoesNotGrowWithTheRetainedLog` shows it.

**Test.** `IndexFileTest.StalledWriteFailsTheLogOnlyAfterBothItsTimeoutAndItsBacklogLimit`.
