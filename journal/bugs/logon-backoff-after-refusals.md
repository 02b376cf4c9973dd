# A logon failed although its admission node had returned

**Found by** independent models testing restarts under load.

**Symptom.** With one admission node, logons that spanned its restart failed with `handshake_failed` up to 27 s after it served again.

**Cause.** Each refusal of the stopping node doubled the interval between attempts, soon beyond `retry_timeout`. A handshake that the old process had answered was then the last, and the new process cannot complete it.

**Fix.** The interval doubles only up to 4 s. An unreachable node gets nine handshakes in 30 s instead of five.

**Test.** `ConnectorTest.ServerThatRefusesAndThenRestartsInsideAHandshakeIsRetried`.
