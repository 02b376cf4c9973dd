# A timed-out session ended without its account

**Found by** an independent model testing the session fixes.

**Symptom.** After a drain between `liveness_timeout` and `resume_timeout`, or after another such session's exception, `handle_deactivation()` had no account, so a cancel on disconnect was lost.

**Cause.** Such a session has left the session table, so neither the account's placement nor the rollback counted it.

**Fix.** It retains its account until its handlers have run.

**Cost.** A drain [waits](drain-behind-timed-out-session.md) up to `resume_timeout` for that account. It still leaves with a live session or for a logon elsewhere, and then [returns](ended-session-account.md) for the handlers.

**Test.** `AccountCommitTest.TimedOutSessionsKeepTheirAccountThroughADrainAndAnException`.
