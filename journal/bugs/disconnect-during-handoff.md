# `disconnect` missed a moving connection

**Found** by an independent model testing access control. In 2 of 157 attempts during a `move`, the command exited with status 0 and the
connection kept trading.

**Cause.** The source had committed and the target was not active yet, in both of the command's rounds. Neither counted as the owner.

**Fix.** A node notes the request on each offered connection, and closes it at its activation if it has that account. Such a connection is
not in `disconnected_count`. A miss now needs a whole handoff, from offer to commit, between two nodes' requests in each of the two rounds.
The cost is 8 bytes for each connection.

**Test.** `RevocationTest.ADisconnectReachesAConnectionBetweenTwoGateways`.
