# With one copy, a removed gateway blocked the feed

**Found by.** An independent model testing the feed.

**Symptom.** After the documented removal of an unused gateway, a restarted consumer delivered no further order.

**Cause.** Such a log gets its end index only when its node starts again.

**Fix.** A node that stops without sessions tells its consumers that no record follows, and the cursor keeps that. A consumer that was down then has no such evidence, and needs `--skip-missing`.

**Test.** `OneCopySkipTest.RemovedNodeBlocksOnlyIfItMayHaveUnreadRecords`.
