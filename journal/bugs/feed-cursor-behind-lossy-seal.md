# A cursor beyond a lossy seal hid the loss

**Found by.** An independent model testing the feed.

**Symptom.** After two lost disks, `hst log` exited with status 0 and 5 of 10 orders. So did `hst log --name`, with 1 of 10.

**Cause.** A log was complete once the cursor had reached its end index, so the seal was never read. A replay ignored seals.

**Fix.** The consumer reads the last entry of each ended log before it completes that log, which costs at most one read. A replay reports a lossy seal as an uncertain end.

**Test.** `ReplicatedFeedTest.SealAfterLostDisksBlocksUnlessSkipped` and `LostEntriesTest.ReplayReportsALossySeal`.
