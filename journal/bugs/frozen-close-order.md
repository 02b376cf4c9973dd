# A close overtook earlier calls on a frozen connection

**Found by** an independent model testing the transport.

**Symptom.** `write()` and `close()` on a frozen session closed it without the bytes. `finish()` and `close()` on a frozen connection sent no FIN.

**Cause.** The session passed its close to the endpoint ahead of its queue. The endpoint kept only one deferred request.

**Fix.** A close behind queued bytes waits with them. The endpoint keeps a finish that precedes a close.

**Cost.** The first version discarded such a close if the session left: [frozen-close-discarded.md](frozen-close-discarded.md).

**Test.** `CloseOfAFrozenSessionThatStaysFollowsItsOutput` and `FinishOfAFrozenConnectionPrecedesItsClose`.
