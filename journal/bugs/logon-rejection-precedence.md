# A rejected logon was reported as a handshake timeout

**Found** by an independent model testing the clients. With one admission node down and the account at its connection limit, 12 of 12 logons
failed with `handshake_failed`.

**Cause.** The connector reported only its last attempt.

**Fix.** It keeps the last rejection, and reports that when the attempts are exhausted. No cost.

**Test.** `ConnectorTest.RejectionIsReportedAlthoughAnotherServerFailsLater`.
