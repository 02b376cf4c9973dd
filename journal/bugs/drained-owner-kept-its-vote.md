# A drained node stayed one of the two voters of its own log

**Found by** an independent model testing the operator's tools.

**Symptom.** Of three nodes on two machines, one was drained, powered off and removed. Its log had no quorum, so `under_replicated_count` stayed at 1.

**Cause.** The owner gave up its vote only to `replica_count` serving members, although two nodes on two machines are as many voters as the group had.

**Fix.** Only the number of voters counts. The owner still keeps its copy. With five copies, a second model found a group of four voters, two of them drained. If a group has no majority without its draining nodes, any two serving voters now replace it.

**Cost.** None.

**Tests.** `DrainedQuorumTest.DrainedOwnerIsNotNeededForItsLogIfTwoNodesRemain` and `DrainedOwnerDoesNotRelyOnAnotherDrainedVoter`.
