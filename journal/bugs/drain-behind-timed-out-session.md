# A drain failed while a timed-out session could still resume

**Found by** a model that reviewed the [retention of such a session's account](timed-out-session-account.md).

**Symptom.** With accounts, a default drain failed with "the copying of the node's logs made no progress" if a resumable terminal had died shortly before.

**Cause.** The account stays for up to `resume_timeout` (60 s), and the drain took that for a stall of its own 30 s.

| Option | Consequence (reasoned; only the last was built) |
|---|---|
| Report `drained` at once | The operator stops the node, and no `handle_deactivation(kTimedOut)` runs |
| End the session early | A drain would deny a resume that the manual promises |
| Wait, and do not count that time as a stall | Chosen. `resume_timeout` bounds it while the log can commit |

SIGTERM has only 30 s, and an independent model testing the clients found that it spent them in vain. It now waits only for a session that expires within them.

**Cost.** Such a drain takes up to `resume_timeout`, unless it has an [explicit `--timeout`](drain-ignores-timeout.md). `hst ctl disconnect` ends an account's wait.

**Test.** `EndedSessionTest.DefaultDrainSucceedsAfterTheResumeTimeout`, and the two tests of a shutdown.
