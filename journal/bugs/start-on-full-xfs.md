# Lower retention did not let a node start on a full XFS

**Found by** an independent model testing [the start on a full disk](start-on-full-disk.md).

**Symptom.** Each start failed with "cannot open overdue-1: No space left on device", and removed nothing. ext4 passed.

**Cause.** The start created the empty files `overdue-*` and `expired-*` before its first removal. XFS reserves blocks for a new file.

**Fix.** The expiry mark is renamed, and the files `overdue-*` follow the removals. After a crash between the two, the kept segments expire in the usual way. No cost.

**Limit.** The first start of this release on an earlier one's directory has no mark to rename, and needs space for a file.

**Test.** `FullDiskStartTest.RemovesASegmentBeforeItCreatesAFile`. `StartsOnTheDirectoryOfAnEarlierRelease` is the expected failure for the limit.
