# A session resumed after a stop had ended it

**Found by** an independent model testing the account and session fixes.

**Symptom.** After SIGINT, `handle_deactivation(kClosedLocally)` committed its account change. The paused terminal then resumed, traded, and got bytes that had been reported as undelivered.

**Cause.** The stop ran the handler while the close still waited for unsaved bytes, so the log was sealed without the connection's end.

**Fix.** `Endpoint::end_session()` records the end in the handler's batch. If the log cannot commit, a resumable session ends with `kOutcomeUnknown`.

**Cost.** Such a terminal logs on again, like every other terminal of that node.

**Test.** `SessionCloseTest.SessionThatAStopHasEndedCannotResume` and `StopWithoutAQuorumDoesNotReportAFinalEnd`.
