# An atomic write replaced a symbolic link

**Found by.** An independent model testing the operator's tools.

**Symptom.** The targets of linked cursor, directory and key files stayed stale, although the commands succeeded.

**Cause.** The temporary file was renamed over the link.

**Fix.** It is renamed over the link's final target, whose directory must therefore be writable.

**Test.** `FilesTest.AtomicWriteCreatesAndReplacesTheTargetOfASymbolicLink`.
