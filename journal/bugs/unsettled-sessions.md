# A session got no end if its group had to wait for five minutes

**Found by.** A model reviewing the manual's caveats.

**Symptom.** The target of a handoff was never activated, and its group was unreachable for longer than `answer_retention`. The feed never got the session's end, so its orders were not cancelled. A sealed log without a quorum had the same effect.

**Cause.** Three timers: the members gave up, the source's row expired, and the target's group answered *unknown* once its own rows had expired.

**Fix.** The members keep a sealed log until its sessions are settled, and an owner renews the rows of unsettled sessions with a fence. The target's group [reads its entries](expired-final-offsets.md) if it has no row.
A sealed log whose sessions wait for a quorum appears in the status after `answer_retention`, and `hst ctl recover` releases it. The members still give up where nothing could help: the log may lack entries,
another member has retired it, or no member of the target's group is in the directory.

**What remains.** The program of e07677a writes no session records, so a session that logs on there has no start, and one that ends there has no end. An upgraded node cannot add the start, because it would follow the first orders.
It cannot add the end either: that release's log does not tell a session's last ownership from one that a client has resumed elsewhere. A session that moves from such a node to an upgraded one does get its end.

**Cost.** A sealed log stays in memory for as long as the target's group is down.

**Test.** `SessionCloserTest.SettlesASessionAfterTheTargetsRowsHaveExpired` and `OverdueSessionTest`.
