# Retention left a gap in a first run

**Found by.** An independent model testing the feed.

**Symptom.** With a slow reader, `hst log` omitted about 6 MB within a stream and exited with status 0.

**Cause.** A first run could skip every expired entry that had been committed at its start, even after delivering earlier ones.

**Fix.** The [starting point](feed-staggered-start.md) lists the expired ranges, and any other range blocks. `hst log --follow` now warns of a skip at once. Cost: a first run that retention overtakes fails, even by one segment.

**Test.** `FeedSkipTest.RetentionThatOvertakesTheFirstRunBlocks`.
