# Closed snapshots expired new orders

**Found by** an independent model testing replication and retention.

**Symptom.** With 45 MiB of resumable output and a `log_retention_size` of 32 MiB, the restart of one member removed every copy of orders that were seconds old.

**Cause.** Retention exempted only the snapshots of open generations. A change of members closed one, which then counted in full before compaction could free it. So did the unused end of the segment that the next snapshot had not fitted into.

**Fix.** The catalog records the bytes of snapshots in each segment, whether a group or repair has written them, and those unused ends. They do not count until compaction or expiry has freed them; the open ones still count as at most a quarter of the limit. A restarted node also compacts the segments again whose snapshots have closed since their first compaction.
Making retention wait for compaction was rejected: under a load that compaction cannot follow, the disk would fill.

**Cost.** A directory can exceed the limit by the closed snapshots that await compaction: `uncompacted_size` and about one snapshot. A snapshot in the last segment of a process stays until that segment expires. The format is unchanged.

**Test.** `ClosedSnapshotTest`.
