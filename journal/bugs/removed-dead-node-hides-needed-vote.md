# A drained node that a log needed exited with status 0 after a dead node's removal

**Found by** an independent model testing [the status of a needed node](drained-node-rejoined.md).

**Symptom.** Of three nodes, one was drained. Another crashed, and its table was deleted. The drained node showed as `drained` and exited with status 0, and its removal blocked all accounts. Five nodes with five copies showed the same.

**Cause.** The drain's check for a majority precedes the crash. The node's own check also required an absent member that is still in the directory.

**Fix.** The node asks only whether the permanent voters have a quorum, whatever the reason. Its state in `hst ctl status` now uses the same check as its exit status. The end of a drain does not, so no drain takes longer.

**Cost.** A drain that bypasses the checks of `hst ctl`, such as a mark written by hand in a cluster of two, also leaves the node `draining`, and SIGTERM ends it with status 1. A scenario restarts such a node, so `hst run` does not report that exit.

**Tests.** `DrainedQuorumTest.DrainedNodeIsUnsafeToRemoveAfterTheRemovalOfADeadNode`, `test_drained_node_is_needed_until_a_removed_dead_node_is_replaced`, and `LifecycleTest.RestartOfADrainedNodeThatALogNeedsIsNoError`.
