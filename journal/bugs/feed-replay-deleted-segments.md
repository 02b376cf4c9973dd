# A replay took deleted segments for expired ones

**Found by.** An independent model testing storage.

**Symptom.** Without any retention, `hst log --name` omitted 204 of 360 orders, blamed retention and exited with status 0.

**Cause.** Unlike recovery, it did not read the expiry mark.

**Fix.** It reads the mark after listing the segments, and reports entries beyond it as missing.

**Test.** `LostEntriesTest.ReplayDoesNotTakeDeletedSegmentsForExpiredOnes`.
