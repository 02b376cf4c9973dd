# Replay omitted archived orders after a node's second disk replacement

**Found by** an independent model testing [the earlier fixes](archive-of-old-disk.md).

**Symptom.** `replay_cluster_logs` omitted about 1,900 acknowledged orders that were in the archive. It reported missing batches, but no missing entry.

**Cause.** Retention can archive a disk's later segment before its first, which the next replacement then loses. Replay began another catalog only at a start batch, so that segment's checkpoint dropped the earlier disk's open generations.

**Fix.** Replay begins another catalog at the first checkpoint after any missing batch. Three related mistakes are gone too:

- A reference to a lost segment made replay skip all its indexes, although another disk had some of them.
- The replay of a node's own logs passed expired entries before it had scanned the later disks.
- A gap after archived entries counted as expiry. It is now damage, with its indexes.

**Cost.** If an archive lacks the beginning of a node's own log, replay reads it after the scan instead of during it. The archive of a node that was no member for a later part of a log gives damage if no other given directory has that part.

**Tests.** `ArchiveGapTest.LaterSegment*` and `ReferenceToALostSegmentHidesNoCopy`.
