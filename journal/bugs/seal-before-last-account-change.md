# A stopping node sealed its log before its last account changes

**Found by** an independent model testing the session fixes.

**Symptom.** On SIGTERM, a node fetched an account for a `handle_deactivation()`. The handler's cancel on disconnect was missing on the next owner, in 8 of 8 stops.

**Cause.** The seal followed only the batches that had been submitted. A change of the last iteration was still in the open batch, which the pacer delays while an earlier one is uncommitted, or was
not recorded at all when the accounts were destroyed. That hit any change outside a session's turn, such as one from a timer.

**Fix.** The shutdown records the changed accounts before it destroys them, and the seal waits for the submission of every record that precedes its request. Waiting for a quiescent
endpoint would not suffice, because that wait has a timeout.

**Cost.** The seal can be one batch interval later, a few milliseconds.

**Test.** `AccountShutdownTest.ChangeOfTheLastIterationCommits` and `ChangeAtTheCloseTimeoutCommits`.
