# A log returned without a warning after its skip had become final

**Found by** an independent model testing the feed.

**Symptom.** `--skip-missing` passed a log that no node held, and more than 4,096 connections followed. When its disk returned, `hst log` omitted its records and printed no warning.

**Cause.** The cursor stored a final skip like a log that had been read to its end.

**Fix.** The cursor keeps the log's `abandoned` flag until a node lists entries of it again, which sets `has_skipped_records`. A second tester found that a consumer which had set it already lost the warning; such a run now leaves the flag to the next. The records stay skipped: without the offsets they could be out of order.

**Cost.** 10 bytes of cursor for each such log. Earlier releases reject the cursor meanwhile.

**Tests.** `ReturningDiskTest.SkipBecomesFinalWhenTheOffsetsExceedTheirLimit` and `NextRunReportsAReturnThatFollowedAnotherSkip`.

**Open.** The cursor keeps no index of such a log, so an older backup of it uses up the warning: `ReturningDiskExpectedFailureTest.ReturnAfterAFinalSkipIsReportedDespiteAnOlderBackup`.
