# A log directory could vanish in a power loss

**Found by** a model reading the storage code. No run has shown the loss.

**Cause.** A directory's parent was synced only by the call that created the directory. After a crash between the two steps, or if other code had created the directory, nothing synced it.

**Fix.** Each start syncs the writable ancestors of the log and archive directories on their file system. That costs one `fsync` for each ancestor.

**Test.** `StartValidationTest.AncestorsOfAnExistingDirectoryAreSynced`.
