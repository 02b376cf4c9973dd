# A logoff during a gateway's pause ended as `owner_lost`

**Found by** an independent model testing the clients.

**Symptom.** `hst connect` got SIGTERM while its gateway was paused for 2.5 s. The session ended as `owner_lost`, with `--resume` only after `resume_timeout`, and the exchange cancelled the trader's orders.

**Cause.** One second after its close, the client has the log group fence the ownership, to learn its final offset. The gateway then read the CLOSE, but the fence voided its end record, and the
`SessionCloser` took the cause from the last committed record.

**Fix.** The `SessionCloser` remembers the reason of each client's close until an end is committed, and uses it without waiting for a resume, which such a client never starts. No format has changed.

A later tester found that the fence could also precede the end record, which waits for the commit of the last order. The connection now appends it when it learns of the fence.

**What remains.** A gateway that has crashed or is cut off never reads the CLOSE, so the session ends as `owner_lost`, and the exchange cancels. So it does if the gateway
reads the CLOSE only after the end has been committed. A fix needs a new packet that tells the members the reason, since a fence query has no field for it and earlier releases would drop a longer one. It was not built.

**Test.** `SessionReasonTest.EndKeepsTheCodeOfAClientThatFencedItsPausedOwnerAfterItsClose` and `LogoffTest.CloseBehindAnUncommittedOrderEndsTheSession`. `test_logoff_after_the_crash_of_its_gateway_keeps_its_cause` is an expected failure.
