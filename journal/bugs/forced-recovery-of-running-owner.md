# A forced recovery left a running owner without a quorum

**Found by.** An independent model testing storage.

**Problem.** The command succeeded, but the log's next generation had a lost voter.

**Cause.** The owner had appended a CLOSE while only one of two lost nodes was silent. The forced election committed it, and the forced quorum ended with that generation.

**Fix.** After a CLOSE from an earlier term, the owner forces the quorum again if the new generation lacks one.

**Cost.** One more election.

**Test.** `BlockedLogTest.ForcedRecoveryOutlastsAChangeOfMembersThatNamesALostNode`.
