# With one copy, a cursor beyond a log's recovered end hid a loss

**Found by** an independent model testing the feed.

**Symptom.** A node restarted on a copy with 10 orders. The consumer had read 20, and 30 were acknowledged. `hst log` exited with status 0 and no warning.

**Cause.** [An uncertain end](feed-damaged-one-copy-end.md) counts as one missing entry, which this cursor had already passed. Only replicated logs compared the cursor with their end.

**Fix.** A cursor beyond the recovered entries blocks the log until a skip. No cost.

**Test.** `LostEntriesTest.CursorBeyondTheRestoredEndOfAOneCopyLogBlocksUnlessSkipped`.
