# A rolling upgrade ended a live session

**Found by.** An independent model testing the feed.

**Problem.** A session that an upgraded node had handed to a gateway of e07677a got an end, went on trading, and got a second end.

**Cause.** That release removes an ownership's row at its own handoff. The source had missed the confirmation, and read the absent row as a target that was never activated.

**Fix.** For such a target the source records a position that no log reaches, so the answer is unknown and the source writes no end.

**Cost.** If that target really was never activated, the session has no end, like others that have involved that release.

**Test.** A run with real processes of both releases, which is not part of the test suite.
