# A failed write corrupted the archive

**Found by.** An independent model testing the feed.

**Symptom.** After a full disk, the next run appended to a partial line.

**Cause.** stdio wrote parts of records, and the cursor did not follow what had been written.

**Fix.** `hst log` writes whole records from its own buffer, truncates a partial write to a file, and saves the cursor of the last complete write. It also locks the cursor file, and follows a symbolic link to it.

**Test.** `FeedOutputTest.FailedWriteLeavesNoPartialRecord`.
