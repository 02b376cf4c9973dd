# With one copy, deleted segments counted as expired

**Found by** an independent model testing storage.

**Symptom.** After the oldest segment was deleted by hand, a new consumer and `hst log --name` omitted its orders and exited with status 0.

**Cause.** Only a replicated node recorded what its retention had removed.

**Fix.** Every log keeps that mark. The numbers between two incarnations belong to unused spares, so with one copy the mark includes them.

**Cost.** One more directory sync for each expired segment. Segments that were deleted before the upgrade still count as expired.

**Tests.** `LostEntriesTest.DeletedFirstSegmentsOfOneCopyAreMissingAndExpiredOnesAreNot` and `test_feed_reports_deleted_oldest_segment`.
