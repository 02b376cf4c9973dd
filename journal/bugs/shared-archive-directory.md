# Several nodes could share an archive directory

**Found by** an independent model testing the operator's procedures.

**Symptom.** Nodes accepted one `--log-archive-directory`, and replay then reported damage.

**Cause.** Only the reference of the library forbade that. The logs' segments interleave there, and two with the same number hide each other from replay.

**Fix.** A log holds an exclusive lock on its archive directory, and refuses to open if another has it.

**Cost.** Nodes that share one do not start until each has its own. Logs that never run at the same time are not detected, because they look like a replaced disk.

**Test.** `SharedArchiveTest.ArchiveDirectoryOfARunningLogIsRefused`.
