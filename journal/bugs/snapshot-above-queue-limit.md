# A snapshot above 1 GiB could fail the disk

**Found by** an independent model reading the storage code. It was not run at that size.

**Symptom.** A node ends all writing once 1 GiB waits for a sync. One snapshot of that size was enough, on all members at once. A batch above 4 GiB would have been stored with a truncated size.

**Cause.** The limit is meant for a backlog behind a disk that hangs, but counted every waiting batch.

**Fix.** The largest waiting batch does not count. A commit above 4 GiB fails before it is written.

**Cost.** A hanging disk can hold one more batch in memory.

**Test.** `LargeCommitTest.LargestBatchIsNotPartOfTheBacklog`.
