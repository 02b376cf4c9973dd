# A restart between a drained node's stop and its removal blocked the logs

**Found by** an independent model testing the removal of nodes.

**Symptom.** Of three nodes, one was drained and stopped. Another restarted before the first one's table was deleted. Nothing committed until the drained node ran again, or `hst ctl recover`.

**Cause.** No node could replace the drained one, so it stayed a voter. One voter was then down and another had restarted.

**Fix.** When a removable voter announces its stop, the owner closes the generation and keeps that node as a member without a vote, until it runs again. No quorum rule changes.
The stopped process can be in no further quorum of originals, so each quorum of the former group includes both other nodes, and those two are the new voters.

| Case | The vote stays, because |
|---|---|
| An even number of voters | A commit would need fewer copies |
| Another voter is stopping, or has not answered since the drained node's last message | The logs may still need the drained node, and its exit status must say so. The first version took a node that had crashed within `member_timeout` as running, which an independent model found |
| The node is only silent | It may be paused or cut off, and then still counts as an original if another voter fails |

**Cost.** One more generation in each such group.

**Limit.** A drained node that crashes or is powered off is a failed member like any other, until its table is deleted. The groups of sealed logs do not change.
A group of four voters still blocks, which an independent model confirmed: `ExpectedFailureTest.RestartBeforeTheRemovalOfAStoppedDrainedNodeBlocksNoGroupOfFour`. Taking that vote would let two copies commit instead of three.

**Tests.** `DrainedQuorumTest.RestartBetweenTheStopAndTheRemovalOfADrainedNodeBlocksNoLog`, `DrainedNodeVotesAgainAfterItsRestart`, `IrreplaceableNodeIsUnsafeToRemoveIfItStopsRightAfterAnotherHasCrashed` and `StopsOfDrainedNodesDoNotLowerTheQuorumSize`.
