# A rolling change of `replica_count` never finished

**Found by.** Independent models testing storage, access and the operator's procedures. The simulator's `lifecycle` suite later met it in 6 of its first 20 seeds.

**Symptom.** From 5 to 3, `under_replicated_count` stayed above 0 in the middle of the restart. From 1 to 3, the first node never became ready.

**Cause.** A node reported what its own count required, but the sealed log's leader, or the holder with the lowest name, was to act, and had the other count. A node with one copy joins no group and ignored the first node's messages.

**Fix.** Nodes tell each other their counts. One with a higher count proposes the members itself, and sends the copies itself. Using the lowest count everywhere was rejected: one wrong setting would silently lower the durability.
A node with one copy announces that in a peer link's handshake. A node whose possible members all do so exits with status 2 before it has a log group, so the old setting still starts.

**Cost.** A lower count makes no copy fewer until the last node has it. Raising it from 1 needs a stop of the cluster. Nodes of 2aa85e4 report neither, so upgrade first.

**Test.** `ReconfigurationTest.RollingRestartChangesReplicaCount`, and the regression cases `test_rolling_restart_changes_replica_count` and `test_replica_count_rises_from_one_after_a_refused_start`.
