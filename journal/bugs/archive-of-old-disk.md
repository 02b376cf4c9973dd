# Replay omitted archived orders after an old disk

**Found by** an independent model testing [the fix for empty disks](archive-of-replaced-disk.md).

**Symptom.** After each node had returned with an old disk in turn, `replay_cluster_logs` omitted 3,300 of 6,000 orders that were in the archives.

**Cause.** Replay started another catalog only at a start without a predecessor. An old disk names one, so its checkpoint still dropped the archived generations whose release was lost.

**Fix.** A replicated start continues the catalog only if its predecessor ends exactly at the last batch that replay has read. No cost.

**Test.** `ArchiveReplayTest.HasTheEntriesOfAGenerationWhoseReleaseWasOnAReplacedDisk`, with an old disk.
