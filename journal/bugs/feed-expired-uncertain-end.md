# Open: an expired uncertain end can look like an entry that the consumer has read

**Found by** an independent model testing [the check of a cursor beyond a recovered end](feed-cursor-beyond-one-copy-end.md).

**Symptom.** With one copy, a node was restored from a copy, and the consumer had read exactly one more entry. It next ran after that log had expired, and exited with status 0 although later orders were lost.

**Cause.** One missing entry marks the uncertain end. It expires with the log, so that a new consumer can start. The inventory then equals that of an intact log which ends at the cursor.

**Not fixed.** More such entries would only move the ambiguous position. The inventory needs a field for an uncertain end, which is a change of the protocol.

**Test.** `ExpectedFailureTest.CursorOneEntryBeyondAnExpiredRestoredEndBlocks`.
