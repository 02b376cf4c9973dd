# A snapshot above 4 GiB failed the disks of a group

**Found by** a model reviewing [the limit of a commit](snapshot-above-queue-limit.md). It was run only at 1/4096 of that size.

**Symptom.** Nothing limited the state of one log. Its snapshot is one commit, so above 4 GiB every member's disk would fail at once, for all its logs. A member that writes a whole generation at once could reach that with a snapshot of 1 GiB.

**Cause.** The format's limit was checked only when the batch was written.

**Fix.** The owner closes a generation at 3.5 GiB, which also bounds the next snapshot. If a snapshot exceeds 3 GiB, the process starts a new log, as it does after a seal. The members seal the old one, which keeps its state and cannot grow.

| Option | Result, by reasoning |
|---|---|
| Snapshots in several entries | The real cure, which would also end the delay of other logs. Earlier releases could not be members |
| Close no generation above the limit | Memory grows without a bound, and no member can be replaced |
| Stall the log | No account could leave it |

**Cost.** The node's connections fail or resume, and again each time that its state reaches 3 GiB. From 0.9 GiB on, snapshots are more frequent.

**Tests.** `SnapshotSizeTest`. `ExpectedFailureTest.ChangeOfMembersWritesTheSnapshotInSeveralCommits` shows what remains.
