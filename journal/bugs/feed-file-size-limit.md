# A file size limit killed `hst log` within a record

**Found by** an independent model testing the [fix for failed writes](feed-partial-output.md).

**Symptom.** At `RLIMIT_FSIZE` the archive kept a partial record, and the next run repeated its output: 700,001 bytes for 400,000.

**Cause.** SIGXFSZ had its default action. The test had hidden that, because its shell ignored the signal.

**Fix.** `hst log` ignores the signal, so the write fails like any other. No cost.

**Test.** `FeedOutputTest.FailedWriteLeavesNoPartialRecord`, whose shell no longer ignores it.
