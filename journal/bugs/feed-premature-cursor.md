# A cursor was saved before it had a starting point

**Found by.** An independent model testing the feed.

**Symptom.** A cursor from before the nodes' start skipped later expired records with status 0. One from the first 2 s of a run blocked on entries that had expired before that run.

**Cause.** `hst log` saved the cursor at once, and whether it had a position decided whether the next run could skip.

**Fix.** The cursor keeps its default value, and no file is written, until the [starting point](feed-staggered-start.md) is fixed. Cost: with a node down, a new consumer's first record comes after 2 s.

**Test.** `FeedSkipTest.RunThatEndsBeforeItsStartIsFixedLeavesNoCursor`.
