# An outage during `--skip-missing` disabled ordering for good

**Found by.** An independent model testing the feed.

**Symptom.** After a network cut of 4 s, later runs from that cursor printed a session's end before its start.

**Cause.** An abandoned log got the largest position, which satisfied every later link into it.

**Fix.** Abandonment is a flag that ends when the log reappears. Passing a link skips only up to that link's position. A consumer that reaches no node skips nothing. The old mark is converted when a cursor is loaded.

**Test.** `FeedSkipTest.OutageDuringASkippingRunKeepsTheOrderOfLaterRuns` and `AbandonedLogsOfAnEarlierReleaseAreOrderedAgain`.
