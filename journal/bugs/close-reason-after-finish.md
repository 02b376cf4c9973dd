# A FIN hid the reason of a close

**Found by** an independent model testing the account and session fixes.

**Symptom.** A handler called `finish()` and then `close()`. A client that had sent its own FIN exited with status 0 and no reason.

**Cause.** The fix for the order of frozen calls also sent a session's FIN ahead of its close, which completed the connection.

**Fix.** A close that is requested before the FIN has left replaces it, as in the release.

**Test.** `SessionFailureTest.CloseDirectlyAfterFinishReportsItsReason`.
