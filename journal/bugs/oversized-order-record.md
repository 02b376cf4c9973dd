# An order of 1 GiB was answered but not logged

**Found by** an independent model testing access control.

**Symptom.** The terminal got its reply, the log had no order, and the connection hung.

**Cause.** With the account name, the record exceeded the log's limit. The server ignored the status of `Endpoint::consume()`.

**Fix.** The size is checked when the record is built, and a failure counts as the handler's: the reply is discarded and the connection closed.

**Cost.** One comparison for each order.

**Test.** `OrderWithAnOversizedRecordGetsNoReply`.
