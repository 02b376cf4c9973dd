# A close overtook earlier calls on a frozen connection

**Found by** an independent model testing the transport.

**Symptom.** `write()` and `close()` on a frozen session closed it without the bytes. `finish()` and `close()` on a frozen connection sent no FIN.

**Cause.** The session passed its close to the endpoint ahead of its queue. The endpoint kept only one deferred request.

**Fix.** A close behind queued bytes waits with them, and is discarded with them if the session leaves. The endpoint keeps a finish that precedes a close, and so does a session.

**Cost.** None. An operator's disconnect of a frozen session is still passed on at once, because it must not be discarded. A crash or a failed peer link can still lose a call that returned `kFrozen`.

**Test.** `CloseOfAFrozenSessionThatStaysFollowsItsOutput`, `CloseOfAFrozenSessionThatLeavesIsDiscardedWithItsOutput` and `FinishOfAFrozenConnectionPrecedesItsClose`.
