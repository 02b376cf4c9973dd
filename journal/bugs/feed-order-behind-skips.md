# Records behind an expired link were reordered or dropped

**Found by.** An independent model testing the feed.

**Symptom.** After SIGTERM within a first backlog, the next run printed decreasing offsets. With a wrong clock, a retained record was dropped.

**Cause.** Only commit times ordered ownerships whose link had been skipped, and only in the process that had skipped it.

**Fix.** The merge by time is gone. After a skip, the consumer scans the backlog, notes each ownership's log and last entry, and orders by offsets. A flag in the cursor repeats that after a restart.
Cost: that backlog is read twice, its first record waits for the scan, and the scan takes memory for each ownership. Earlier releases reject a cursor while it has this flag, a skipped range or an abandoned log.

**Test.** `FeedTest.WrongClockDoesNotReorderOwnershipsWhoseLinkHasExpired`, which no longer tolerates a dropped record, and `FeedInterruptionTest`, whose commit times are random.
