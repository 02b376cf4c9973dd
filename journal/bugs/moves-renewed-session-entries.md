# Each move kept completed sessions listed for longer

**Found by** an independent model testing the account and session fixes.

**Symptom.** An account that moved often listed 800 past sessions instead of 256.

**Cause.** The state did not say which sessions may still return, so each new owner gave all of them ten liveness timeouts.

**Fix.** A departure item marks a session that has closed, or whose time has passed at a checkpoint. Release 2aa85e4 refuses unknown item types, so the mark is a session item without an offset, which the session's own item follows and overwrites there.

**Cost.** 36 bytes of log for each close, and 18 for each past session in a checkpoint. A session that failed without a close stays listed until one owner has kept the account for ten liveness timeouts, because nodes share no clock.

**Test.** `AccountSessionListTest.MovesKeepNoCompletedSessions`.
