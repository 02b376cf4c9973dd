# Low disk space kept a restarted node from starting a log

**Found by** two independent models, testing replication and the operator's procedures.

**Symptom.** In a cluster of 19 or more nodes with almost full disks, a restarted node had no quorum until space was freed. If it was the admission node, all logons failed.

**Cause.** A [rule for the feed](feed-history-exchange.md) kept drained nodes out of a new log while the directory had three other domains. It took each draining heartbeat for a drain, and so removed all 16 candidates.

**Fix.** [That rule is gone](feed-drained-disk.md). No further cost.

**Test.** `DrainingCandidatesTest`.
