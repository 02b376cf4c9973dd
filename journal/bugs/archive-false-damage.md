# Replay of an archive reported damage although it lacked no order

**Found by** an independent model testing archives.

**Symptom.** After a disk's replacement, `replay_cluster_logs` with the archives returned every order, and always reported that the batches of a segment were missing.

**Cause.** The archive's last segment of that disk announces a successor, which was lost with the disk. Replay judged files, although repair had restored their entries.

**Fix.** That one finding becomes a warning if nothing else is damaged, no entry was passed as expired, and every log has its seal or all its owner's segments. Otherwise it stays damage: an entry that had expired on the other nodes is not repaired,
and this finding is the only sign of its loss. It also stays for one node's own logs, of which a whole one could be unknown.

After the restore of a backup the report is true, and is unchanged: the archive has segments from after the backup, and the rest of those logs is gone.

**Cost.** None. If the archive lacks the oldest entries, replay still cannot tell, and reports damage.

**Tests.** `ArchiveReplayTest.ReplacedDiskIsNoDamageIfNoEntryIsMissing` and `ReplacedDiskIsDamageIfItsEntriesHadExpiredElsewhere`.
