# The feed omits a log of nodes with a lower `replica_count`

**Found by** an independent model reviewing [the fix for changed settings](feed-changed-settings.md). It is open, and precedes that fix.

**Symptom.** Four of six nodes had restarted with five copies. After a stop, the other two ran alone with three, and saved orders. With only the four running, `hst log` exited with status 0 and none of the orders.

**Cause.** A confirmation is stored with the `replica_count` of the node that asked, not of the one that answered.

**Possible fix, not tried.** A reply could name its sender's count, and a lower one would confirm nothing. That would not cover two nodes that lower their count while all others are down, because no running node can know of that.

**Avoiding it.** Finish a change of `replica_count` on every node before any part of the cluster runs alone.

**Test.** `HistoryExchangeExpectedFailureTest.NodeWithALowerReplicaCountGivesNoConfirmation`.
