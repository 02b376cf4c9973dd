# A stopping node ended sessions without their accounts

**Found by** the model that made [ended sessions wait for their accounts](ended-session-account.md), and listed as a known issue.

**Symptom.** An account had left with one terminal, and a paused one stayed. After SIGINT, or at the end of SIGTERM's drain, the `handle_deactivation(kClosedLocally)` of the second had no account.

**Cause.** The shutdown ran all last handlers at once when it closed the connections.

**Fix.** Such a session now waits for its account like any other ended session, during the second in which the node waits for its clients' confirmations. The limits of a stop are unchanged.

**Cost.** The account's other sessions stall for two moves of the account.

**What remains.** The handler lacks the account if the owner does not answer within that second, because a stop must be bounded. It also does while an owner of 2aa85e4 has sessions:
that release has no message that makes it give up such an account, and fencing it would fail its terminals.

**Test.** `AccountShutdownTest.ClosedSessionGetsItsAccountFromAnotherNode`, and the two tests after it for the limits.
`ClosedSessionGetsItsAccountFromAPausedNode` is an expected failure.
