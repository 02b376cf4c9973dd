# With one copy, a current cursor blocks after a stop beyond `log_retention`

**Found by** an independent model testing the operator's tools.

**Symptom.** A consumer had read every order and seen the nodes stop. They started after `log_retention`, and `hst log` exited with status 1, "retention has removed entry 4", until `--skip-missing`. No record was lost.

**Cause.** A log's closing entry is served only after the next start, when it has already expired. Nothing proves that the expired entry had no records.

**Open.** The cursor knows that the node announced its last record. Passing the entry for that reason was rejected by reading: the announcement checks that no session is left, but not that every appended record is durable, so a refusal could become a silent loss. The node would have to announce only after its last commit.

**Test.** `ExpectedFailureTest.CurrentCursorPassesTheExpiredLastEntryOfASingleCopy`.
