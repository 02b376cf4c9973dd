# A crash after a large commit looked like a restore

**Found by** an independent model testing storage.

**Symptom.** With one copy, a node that was killed 3 s after committing 1 MiB answered *unknown* from its untouched disk.

**Cause.** A segment whose change time was over 5 ms after its last batch counted as restored, if the spare had changed too. A large batch takes several writes, and the last one sets that time.

**Fix.** The tolerance grows by 0.5 s for each MiB of the last batch.

**Cost.** A restore in place within that time, at most 1 s after the copy's last commit, is not detected.

**Test.** `SlowWriteTest.CrashAfterLargeCommitIsNotTakenForRestore`.
