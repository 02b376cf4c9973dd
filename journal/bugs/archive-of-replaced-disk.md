# Replay omitted archived orders of a replaced disk

**Found by** an independent model testing archives.

**Symptom.** After each node's log directory had been emptied in turn, `replay_cluster_logs` omitted 200 orders that were in the archives. It reported only the missing segments of the old disks.

**Cause.** A segment is archived after its generations have closed, but the item that closes one is in a later segment, which was lost with the disk. Replay read the archive and the new disk into one catalog,
so the new disk's first checkpoint dropped those generations with their committed entries. Repair had not copied the entries, because they had expired.

**Fix.** Replay starts another catalog at each start on an empty disk, as if the disks were separate directories. No cost.

**Limit.** An archived entry is returned only if some archived segment records its commit, or [the next entry shows it](archive-last-entry.md). The old disk's missing segments are [not always damage](archive-false-damage.md).

**Test.** `ArchiveReplayTest.HasTheEntriesOfAGenerationWhoseReleaseWasOnAReplacedDisk`.
