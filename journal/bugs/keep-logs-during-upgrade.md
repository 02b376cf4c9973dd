# A drain with --keep-logs failed during an upgrade

**Found by** an independent model testing the operator's procedures.

**Symptom.** `hst ctl drain --keep-logs` of a node of e07677a failed without progress among upgraded nodes.

**Cause.** That release ignores the mark and waits for copies. The upgraded holder that should have sent them honoured the mark.

**Fix.** The mark has no effect on a process of store version 1.

**Cost.** Its logs are copied.

**Test.** `CopyStatusTest.HoldersCopyForADrainingNodeWhoseReleaseCannotKeepLogs`.
