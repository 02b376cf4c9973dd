# A pause of a drain's target failed connections that had just moved there

**Found by** an independent model testing the session fixes.

**Symptom.** With 300 accounts of 50 KB at 100 Mbit/s, the target of a drain was paused for 4 s. 2 to 32 connections without a `failover_timeout` failed with "the log group has fenced the connection". No data was lost.
Release 2aa85e4 failed 0 to 6. Without a rate limit, no tested pause met the window.

**Cause.** The source claims each released account back after 1 s, until its own row is retired. That claim made the target's members fence the account's new row, because its owner was silent. The fence voided the
session's first turn, and so fenced its connection. Release 2aa85e4 has the same code; which later change made the window wider was not established.

**Fix.** A claim that no session needs has an infinite `failover_timeout`, so it waits for the seal of a silent node's log. Registry partitions, and accounts that left without a session and whose activation is uncommitted, are taken back as before.
No format has changed: members of 2aa85e4 treat the value as a long timeout, and still fence.

**Cost.** If a handoff's target dies and its terminal neither resumes nor logs on, the account returns after `liveness_timeout` instead of about 2 s. A drain of the source waits for that.

**What remains.** An account that left without a session is taken from a paused target whose activation is uncommitted, even if a session has arrived there since.
The source cannot know of that session, and waiting for the seal would delay every drain whose target dies.

**Test.** `AccountTargetPauseTest`, and `AccountMoveTest.PausedTargetKeeps*`. `ExpectedFailureTest.PausedTargetKeepsAnIdleAccountWhoseActivationIsUncommitted` shows the remainder.
