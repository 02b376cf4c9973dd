# A throwing handler delayed the queued events for ever

**Found** by an independent model testing the connectors. After an exception at `Connected`, `Writable` never came.

**Cause.** Events that are queued during a dispatch request no wakeup, and the exception ended that dispatch.

**Fix.** A dispatch that leaves events requests one. No cost.

**Test.** `ConnectorTest.EventsBehindAThrowingHandlerRequestAWakeup`.
