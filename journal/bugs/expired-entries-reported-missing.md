# Replay reported expired entries as missing

**Found by** an independent model testing drains with `log_retention_size`.

**Symptom.** On an idle node, `hst log --name` exited with status 1, and named entries at the start of its log that retention had removed.

**Cause.** Their generation was released in a segment that compaction then rewrote without that item. The next checkpoint listed them as closed, but the reader dropped extents of removed segments without counting them as expired. No later checkpoint had the new expired index.

**Fix.** Such an extent raises the log's expired index, unless its segment is beyond the expiry mark and thus lost. No cost.

**Test.** `ExpiredGenerationTest.ReplayReportsNoExpiredEntryAsMissing`.
