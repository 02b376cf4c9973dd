# Replay omitted the last entry of a replaced disk's archive

**Found by** a model checking why [damage was still reported](archive-false-damage.md) in some runs.

**Symptom.** After each of three disks had been replaced in turn, replay lacked one entry with records, although an archive had it.

**Cause.** A later batch marks an entry as committed, and for a segment's last entries that batch was lost with the disk. Repair does not copy them, because they have expired.

**Fix.** Replay returns such entries if the next committed one has the same generation and term as the last of them: one leader then wrote both. No cost.

**Limit.** That left entries before a gap, a new term or a new generation, which [a later fix](archive-unmarked-entries.md) covers.

**Tests.** `ArchiveReplayTest.ReplacedDiskIsNoDamageIfNoEntryIsMissing` and `EntryWithoutACommitMarkIsOmittedIfAnotherTermFollows`.
