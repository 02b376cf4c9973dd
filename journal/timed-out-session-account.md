# A timed-out session ended without its account

**Found by** an independent model testing the session fixes.

**Symptom.** After a drain between `liveness_timeout` and `resume_timeout`, or after another such session's exception, `handle_deactivation()` had no account, so a cancel on disconnect was lost.

**Cause.** Such a session has left the session table, so neither the account's placement nor the rollback counted it.

**Fix.** It retains its account until its handlers have run.

**Cost.** A drain waits up to `resume_timeout` for that account, and fails if its own timeout is shorter. The account still leaves with a live session, or for a logon elsewhere, so only the feed has every end.

**Test.** `AccountCommitTest.TimedOutSessionsKeepTheirAccountThroughADrainAndAnException`.
