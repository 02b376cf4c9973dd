# The status counted the copies of an erased disk

**Found by** an independent model testing storage.

**Symptom.** Three nodes that no longer shared a log group had their disks replaced in turn, each after `under_replicated_count` was 0. All 100 orders of their old logs were lost.

**Cause.** The count came from the last repair round, up to 10 s old. An empty node does not know whom to tell, and the status compared processes only for open groups.

**Fix.** The repairer records which process confirmed each copy. A log counts as under-replicated once that process is disconnected, replaced or draining, which also starts a round. The status lists those processes, and
`count_under_replicated_logs()` compares them with the running ones. A drain also waits until its last release is in the catalog, and while its own log has no quorum.

**Cost.** The status reply gains one row for each holder. A rolling restart can wait one idle round longer. One node's `hst_under_replicated_logs` cannot make that comparison, and notices a killed holder only in its next round.

**Tests.** `RepairTest.CopyThatAnEarlierProcessHasConfirmedDoesNotCount` and `CopyStatusTest.ClosedGenerationCountsAsUnderReplicatedBeforeItsHoldersNoticeARestart`.
