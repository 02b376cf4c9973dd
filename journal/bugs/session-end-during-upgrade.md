# A rolling upgrade ended a live session

**Found by.** An independent model testing the feed.

**Problem.** A session that an upgraded node had handed to a gateway of e07677a got an end, went on trading, and got a second end.

**Cause.** That release removes an ownership's row at its own handoff. The source had missed the confirmation, and read the absent row as a target that was never activated.

**Fix.** The source marks such a target, and its group then [reads the log's entries](expired-final-offsets.md) instead of trusting an absent row. The first fix answered *unknown*, which left a session without an end if the target really was never activated.

**Cost.** That read.

**Test.** `SessionCloserTest.EndsASessionOnlyIfATargetWithoutSessionRecordsWasNeverActivated`.
