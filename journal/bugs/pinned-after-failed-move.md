# One failed move kept an account from its placement for ever

**Found by** the simulator, in two seeds of the `accounts` suite.

**Symptom.** After a terminal had been unable to reach its gateway for a few seconds, all sessions of its account stayed on another gateway.

**Cause.** When an account came to a session that could not move, that session was pinned as by a deliberate move, and so was each one that followed.

**Fix.** The account's convergence waits for 8 s instead. From a session's third failure on, that time doubles, up to 17 minutes.

**Cost.** A session that can never move stalls again at each attempt, until its account has come back.

**Test.** `AccountSeparationTest.SessionsReachTheirPlacementOnceAllCanMove`.
