# Queued output of a timed-out session was not returned

**Found by** an independent model testing the account and session fixes.

**Symptom.** A resumable session timed out, and 434,467 queued bytes were neither sent nor returned.

**Cause.** The fix that withholds bytes which a resume sends applied to every failure.

**Fix.** After `kTimedOut` the bytes are returned, as in the release.

**Test.** `SessionFailureTest.ResumableSessionThatTimesOutReturnsItsQueuedOutput`.
