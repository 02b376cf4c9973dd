# With one copy, a consumer ahead of a restored backup reported nothing

**Found by** an independent model testing the operator's procedures.

**Symptom.** A consumer followed the feed while the nodes stopped. After the restore of an older backup it continued with status 0, although it had processed an order that the cluster no longer had.

**Cause.** A regression of [the fix for removed nodes](feed-removed-one-copy-node.md). A node's announcement of its last record marked the log as abandoned, which excused its absence for good.

**Fix.** The cursor stores a hash of that node's name instead. The log may be missing only while that node is down or removed. A consumer that sees the removal completes the log: at first it did not, and an independent model showed that a new node of that name then blocked it.

**Cost.** 17 bytes of cursor until the node restarts. As in 2aa85e4, a node that returns with a new disk needs one skip, unless the consumer has run while it was removed.

**Tests.** `ReturningDiskTest.CursorAheadOfARestoredDiskIsReportedAfterTheAnnouncedLastRecord` and `NewNodeWithTheNameOfARemovedOneDoesNotBlock`.
