# Moving the archive directory failed the log

**Found by** an independent model testing the operator's procedures.

**Symptom.** After `mv` of each node's archive directory, the next expiry made every member `disk_failed`.

**Cause.** Only the start created that directory.

**Fix.** Each expiry creates it if it is missing, at the cost of one system call.

**Test.** `RealDirectoryTest.ArchiveDirectoryThatWasMovedAwayIsCreatedAgain`.
