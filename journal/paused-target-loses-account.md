# A pause of a drain's target fails connections that have just moved there (open)

**Found by** an independent model testing the session fixes.

**Symptom.** With 300 accounts of 50 KB at 100 Mbit/s, the target of a drain was paused for 4 s. 19 to 31 connections without a `failover_timeout` failed with "the log group has fenced the connection". No data was lost.
Release 2aa85e4 failed 0, 1 and 6 in three runs. Without a rate limit, no tested pause met the window.

**Cause.** The source claims each released account back after 1 s, unless the successor's activation is committed. The target's members then fence that row, because its owner is silent. That voids the
session's first turn, and so fences its connection.

**Not fixed.** The source cannot tell a paused target from a dead one. A claim without sessions could wait for the seal of the target's log instead of fencing it, as that of an orphaned row does. That
needs a new field in ACTIVATION_QUERY, and a drain whose target has died would then wait `liveness_timeout` instead of about 2 s. It was not built.

**Test.** `ExpectedFailureTest.PausedTargetKeepsAnAccountWhoseActivationIsUncommitted`.
