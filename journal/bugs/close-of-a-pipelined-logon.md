# A rejected pipelined logon reported nothing after `close()`

**Found by** an independent model testing the connectors.

**Symptom.** The client waited for `liveness_timeout`.

**Cause.** A close stops delivery and waits for its output to be saved. The client left the rejection unread, and the server the orders.

**Fix.** The connector closes after the logon reply, or after 1 s without one. Its orders could not be saved earlier.

**Test.** `ConnectorTest.CloseOfAPipelinedLogonEndsPromptlyAfterEitherReply`.
