# After an upgrade, one old disk stopped a second machine for good

**Found by.** An independent model testing replication.

**Symptom.** On two machines that had seen 17 restarts under 2aa85e4, one returned with a backup. The other machine's running owner never committed again.

**Cause.** That release kept 16 tombstones for each owner. A disk with 16 of them therefore suspected every unknown log of having ended, and such an election needs an intact majority, which two voters cannot have.

**Fix.** Two kinds of evidence lift the suspicion. An original in every quorum would know the generation's end. And a member that has sent a disk report ran a release that evicts nothing.

**Cost.** None. A generation from before the upgrade whose voters have all restarted still waits for `hst ctl recover`.

**Test.** `ReconfigurationTest.OldDiskWithTombstonesOfAnEarlierReleaseBlocksNoLaterLog`.
