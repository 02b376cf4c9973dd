# A fence overtook the logoff that had caused it

**Found by** an independent model testing the clients.

**Symptom.** Ten sessions logged off during a pause of a gateway that had 100 other busy sessions. Each CLOSE was in the socket a second ahead of its fence, but all ten ended as `owner_lost`, and the exchange cancelled their orders.

**Cause.** The endpoint handles a peer link's datagrams at once, and queues the clients' behind a backlog. The fence thus ended the connection first, which then ignored the CLOSE. [The earlier fix](logoff-during-pause.md) covered only the other order.

**Fix.** A fenced connection passes a client's deliberate close to the `SessionCloser`. The order of fences and datagrams is unchanged, because a fence must precede the commits that it voids. No format has changed.

**What remains.** The session's `handle_deactivation()` has already run with `kFenced`.

The same tester paused the target of a handoff before its activation had committed. The client's fence then voids that activation, so the source's log ends the session, as `owner_lost`, although the target reads the CLOSE.
A fix needs a new message from the target to the members of the source's log, whose first reply from any of the target's members now decides. It was not built.

**Test.** `LogoffTest.CloseThatArrivesAfterItsFenceEndsTheSession`. `ExpectedFailureTest.EndKeepsTheCodeOfAClientThatFencedItsTargetBeforeTheActivation` shows the second case.
