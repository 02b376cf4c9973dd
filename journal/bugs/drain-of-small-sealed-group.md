# A drain waited for a move that never came

**Found by.** An independent model testing the operator's tools.

**Problem.** After a third node had joined two restarted ones, a drain failed for lack of progress.

**Cause.** The drain saw a spare node, but the sealed group needed the draining node too, so adding the spare one did not lower the group's cost.

**Fix.** While a member is leaving, more serving members lower the cost.

**Cost.** One more MOVE.

**Test.** `BlockedLogTest.DrainEndsAlthoughASealedLogHasFewerMembersThanReplicaCount`.
