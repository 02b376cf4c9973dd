# The exchange kept the orders of a failed terminal

**Found by.** An independent model testing the connectors.

**Symptom.** After a terminal had hung up, its order was still filled.

**Cause.** The engine took every `closed_by_peer` for a logoff, but a client also aborts after a failure.

**Fix.** Only a completed stream or the reason `shutting_down` is a logoff. `hst connect` on stdin sends that reason for SIGINT and SIGTERM.

**Test.** `ExchangeTest.OrdersAreCancelledAfterTheirTerminalHasHungUp`.
