# A session resumed after `kTimedOut`

**Found by** an independent model testing the transport.

**Symptom.** A terminal was suspended for 35 s. Its gateway reported `kTimedOut`, on which an application cancels orders, and the session then traded on another node.

**Cause.** The session ended with its connection, although the log keeps it resumable for `resume_timeout`.

| Option | Consequence (reasoned; only the last was built) |
|---|---|
| Deny the resume | Ends sessions that the manual promises to resume |
| Report `kFenced` | An application never learns of a dead terminal |
| A longer liveness timeout for resumable connections | A dead terminal delays each drain by 90 s |
| End the connection as before, and report the session's end once the log has decided | Chosen. It agrees with the feed |

**Cost.** `handle_deactivation(kTimedOut)` of a resumable session comes `resume_timeout` later. If the node stops meanwhile the cause is `kFenced`, and if the account leaves, the handler lacks it.

**Test.** `SessionCloseTest.SessionThatResumesAfterItsLivenessTimeoutEndsAsFenced` and `test_timed_out_session_does_not_resume`.
