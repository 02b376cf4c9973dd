# A large snapshot replaced members in a loop

**Found by.** An independent model testing replication.

**Symptom.** With 150 MB of resumable output and disks of 100 MB/s, a gateway changed its members every 10 s, and other traders' connections failed.

**Cause.** A generation starts with its snapshot in one sync. A sync above `member_timeout` counted as a failed disk, and each replacement started another generation.

**Fix.** The limit of a sync grows by 0.5 s for each MiB that it writes. That includes copies from repair, and a segment that must be prewritten for it.

**Cost.** A disk that hangs in a large sync is replaced that much later. Commits do not wait for it. Other logs on a node still wait for a snapshot's sync.

**Test.** `ReconfigurationTest.LongSyncReplacesAMemberOnlyIfItsBatchIsSmall`.
