# A drained node that a log needs exits with status 0 after a dead node's removal

**Found by** an independent model testing [the status of a needed node](drained-node-rejoined.md). It is open.

**Symptom.** Of three nodes, one is drained. Another crashes, and its table is deleted. The drained node shows as `drained` and exits with status 0, and its removal blocks all accounts. Five nodes with five copies show the same.

**Cause.** The drain's check for a majority precedes the crash. The node's own check also requires an absent member that is still in the directory.

**Possible fix, not tried.** Without that requirement, the node would report every group that has no permanent majority. A drain that does not use `hst ctl`, such as a scenario's restart of all gateways but one, gives the same state, and would then end with status 1 too.

**Avoiding it.** Add the dead node's replacement before you stop the drained node.

**Test.** `ExpectedFailureTest.DrainedNodeIsUnsafeToRemoveAfterTheRemovalOfADeadNode`.
