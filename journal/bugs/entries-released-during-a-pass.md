# A member with a slow disk had committed entries only in memory

**Found** by `hst_sim --suite calls --seed 1038`: at full replication, one disk lacked 4,040 bytes of a stream.

**Cause.** A member that needs a pass saves no entry until the pass ends, but applies and releases committed ones. Its journal then continued at the first entry in the replica.
The released entries were only in the open chunk, for up to 60 s, while the status reported three copies. The two members that had committed them had them on disk.

**Fix.** `ReplicaWriter::replace_stored_copy()` ends the open chunk if it has such entries.

**A second bug.** With that fix, seed 17 of `RandomFaultTest.PassesAndTransfers...` lost power before the chunk was written. The member reported its gap, but the other holders had those entries only in open chunks, so repair took 60 s.
The owner now appends MARK when a span covers a part of its open chunk.

**Limit.** The member acknowledges later entries without waiting for that chunk, so the status can be early by one chunk write. Waiting could starve a member whose disk stays slow.

**Test.** `StateTransferTest.EntriesReleasedDuringAPassAreOnDiskAtFullReplication` fails without the fix.
