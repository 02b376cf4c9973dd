# A stopping node missed an account that had just moved

**Found by** an independent model testing the session fixes.

**Symptom.** SIGINT closed sessions during frequent moves, and 6 of 633 lacked their account in `handle_deactivation()`, although no node had a fault.

**Cause.** An owner ignored RELEASE_REQUEST for 500 ms after each acquisition, and a [stopping node waits 1 s](stopping-node-fetches-account.md). In the traced run, the account had just arrived by a move.
A third node then fetched it for an ended session of its own, and its return restarted the 500 ms.

**Fix.** A stopping node marks the request for its ended sessions as urgent, and the owner releases the account at once. Each such request ends a session, so the nodes cannot keep exchanging the account.

**Cost.** RELEASE_REQUEST, which release 2aa85e4 lacks, has one more field.

**Test.** `AccountShutdownTest.TwoStoppingNodesGetAnAccountThatHasJustMoved`.
