# A drain waited for a timed-out session beyond its `--timeout`

**Found by** the model that [added this wait](drain-behind-timed-out-session.md), and listed as a known issue.

**Symptom.** With accounts, `hst ctl drain --timeout 1s` took up to `resume_timeout` (60 s) after a resumable terminal had died.

**Cause.** The node could not tell the default timeout, which is shorter than `resume_timeout` and must not fail the drain, from one that the operator chose.

**Fix.** The request says which it is. At an explicit timeout, the command lists the sessions that can still resume as not moved, as it does a paused terminal, and the node keeps draining.
Ending them would deny a promised resume, and reporting success would lose their last handlers.

**Cost.** Such a command exits with status 1. `DrainRequest` has one more field, which a node of 2aa85e4 ignores; it never waits for such a session.

**Test.** `AccountShutdownTest.DrainThatDoesNotWaitForResumesListsATimedOutSession`, and `test_drain_names_a_timed_out_session_at_its_timeout` for the command.
