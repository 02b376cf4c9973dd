# A drain whose target has died times out without its counts (open)

**Found by** an independent model testing the session fixes.

**Symptom.** A drain's target was killed while connections or accounts were moving to it. The drain exited with status 1, printed "moved 0 of 0 connections" and named no connection.

**Cause.** An unconfirmed handoff, or an account's row that the target has not retired, keeps the source from being drained until the target's log is sealed. If the timeout expires first,
`poll_drain_result()` returns `RequestFailed`, which has only a reason.

**Not fixed.** The exit status and the reason are right. A fix would keep the last progress in the result beside the failure, and was not attempted.

**Test.** `AccountTargetPauseExpectedFailureTest.DrainThatTimesOutOnASilentTargetReportsItsCounts`.
