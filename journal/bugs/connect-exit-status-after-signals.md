# `hst connect` exited with status 0 after a failure

**Found** by an independent model testing the clients. After a timeout, two SIGINTs during the wait for the final offset gave status 0 and
no offsets, with 8 of 16 bytes saved. The TCP bridge printed no offsets after a second signal either.

**Cause.** The failure entered the result only with the final offset, and a result without a failure counted as success.

**Fix.** A bridge's result is a failure until the connection has completed. The listener reports every unresolved bridge before it exits. No
cost.

**Test.** `ConnectTest.SignalsThatEndTheWaitForTheFinalOffsetReportTheFailure`, `ListenEndTest.SecondSignalReportsTheUnresolvedConnections`.
