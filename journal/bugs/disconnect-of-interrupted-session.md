# A disconnected account resumed

**Found by** an independent model testing the session fixes.

**Symptom.** `hst ctl disconnect` succeeded with a count of 0 for a timed-out session, which then resumed. So did a session that its client had fenced, or whose owner had restarted.

**Cause.** A disconnect closed only connections. Such a session is only a row of the log.

**Fix.** The nodes that would end that row after `resume_timeout` end it at once, and reply after the commit. A revocation already rejected the resume.

**Cost.** Such a disconnect waits for a commit, and fails after 5 s without one. The end keeps its cause, such as `timed_out`. Nodes of 2aa85e4 still miss the session.

**Test.** In `EndedSessionTest`, the tests of a disconnect and of a revocation.
