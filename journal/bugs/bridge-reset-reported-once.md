# A TCP client reads an EOF after its `send()` has reported the reset

**Found** by a model that read docs/connect.md.

**Cause.** Linux reports a reset once, to whichever call comes first. Two plain loopback sockets without HST show it: after the reset,
`send()` fails with ECONNRESET and `recv()` then returns 0.

**Fix.** None is possible in the bridge. TCP ends with a FIN, which is a false success for every client, or with a reset, which the bridge
sends. Leaving the socket open would hang the client. The client always gets the error from one of its calls, and the bridge prints the
offsets.

**Test.** `ListenTest.GatewayCrashBecomesAReset` and `SendAfterAGatewayCrashLosesNoUnreadByte` cover the bridge's part.
`test_bridge_client_reads_no_eof_after_a_failed_send` shows the EOF, as an expected failure.
