# A slow or cut-off consumer reported no lag

**Found by.** An independent model testing the feed.

**Symptom.** It reported 3 s with a record unread for 22 s, and under 0.5 s while cut off from all holders of a log.

**Cause.** An empty buffer counted as "nothing is unread now", however old or incomplete the inventories were.

**Fix.** The consumer reports the start of the last round whose complete inventories it has delivered, converted to each node's clock. Cost: an idle consumer's lag is 0.5 s higher.

**Test.** `FeedLagTest.StaleInventoryDoesNotResetTheLagOfASlowConsumer` and `GrowsWhileUnreachableNodesCanCommitAlone`.
