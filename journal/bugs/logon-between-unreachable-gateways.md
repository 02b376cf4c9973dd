# A logon alternated between two unreachable gateways

**Found** by dropping terminals' packets to two of three gateways: 3 of 12 logons failed.

**Cause.** A retry avoided only the latest target.

**Fix.** It avoids every target that the client could not reach, and returns to the earliest of them only when no other is available.

**Test.** `PlacementTest.LogonFindsTheOnlyGatewayThatItsClientReaches`.
