# A node that rejoins a replaced cluster lists its old log as unsealed

**Found by** an independent model testing changes of the membership. It is open.

**Symptom.** A node crashed, its log was sealed, and its table was deleted. The log's other members were later drained and removed. When the node rejoined with its disk, `under_replicated_count` stayed above 0. Orders, accounts and the feed were right.
In one run, in which new nodes had taken the former members' names, the count stayed at 1 without a listed log. That was not traced.

**Cause.** A drain copies a log's entries and its end, but not its tombstone. The returning node uses the end that repair reports only after an election, for which it has no quorum.

**Possible fix, not tried.** The node could retire its copy as soon as repair reports a later end. A voter that merely lags behind the seal sees the same, and a sealed log that still has accounts or sessions can need its vote.

**Avoiding it.** Add the node with an empty disk, or run `hst ctl recover` for it.

**Test.** `ExpectedFailureTest.NodeThatRejoinsAReplacedClusterLearnsOfItsSeal`.
