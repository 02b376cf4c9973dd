# A former owner accepted a change

**Found by** an independent model testing accounts.

**Symptom.** 10 s after a partition had moved an account, `find_account()` succeeded on two nodes, and one change was lost.

**Cause.** The lookup ignored that the log could not commit.

**Fix.** It returns null then, and `hst ctl locate` does not name the node. If the node recovers with the account, it activates it again, so that the application requests the messages that it has dropped.

**Cost.** Until an isolated node notices that it lacks a quorum, a change is still accepted and void, as one just before a crash is. The program can [ask for its outcome](isolated-owner-change.md).

**Test.** `IsolatedFormerOwnerDoesNotExposeTheAccount` and `AccountReturnsAfterItsOwnerCouldNotCommit`.
