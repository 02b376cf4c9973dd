# A paused gateway blamed its terminals

**Found by** an independent model testing accounts.

**Symptom.** A gateway continued after its log was sealed, and ended sessions without a `failover_timeout` with `kTimedOut` instead of `kFenced`.

**Cause.** Only a resumable connection waited for its log group before it reported a timeout.

**Fix.** Every connection with a replicated log waits.

**Cost.** The timeout is reported one commit later, and not while the group lacks a quorum.

**Test.** `SessionCloseTest.PlainSessionOfASealedLogEndsAsFenced`.
