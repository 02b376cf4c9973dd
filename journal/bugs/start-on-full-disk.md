# Lower retention did not let a node start on a full disk

**Found by** an independent model testing storage.

**Symptom.** Each start failed with an error that named the retention settings, but lowering them removed no segment.

**Cause.** Expiry by age waits for the other holders' consent, and expiry by size for a compaction. The open generation of an idle or sealed log also holds the first segment until it is written again. All three need a running log, which needs a new segment.

**Fix.** A start without room for three full segments removes due segments at once, up to three times `log_segment_size` and room to write the open generations again. It passes those of open generations: removing one would lose a synced copy if the start failed again. Recovery accepts a gap before the expiry mark, and the segments before it expire as soon as their generations are written again.

A second test found two faults in that fix. Every segment before the mark counted as overdue, so a node without retention deleted segments that had been moved back from its archive; an empty file now marks each overdue one. And a start with 512 KiB free removed nothing, although it could not write its open generations again.

**Cost.** Those segments go without a check by another clock, and ahead of older entries that repair has stored later. The other holders keep their copies, but no longer repair them. Until the gap closes, replay and earlier releases report it as damage.

**Tests.** `RepairTest.OnlyAStartOnAFullDiskExpiresSegmentsWithoutConsent`, `StartOnAFullDiskFreesTheSegmentsBehindAnOpenGeneration`, `test_start_frees_space_without_room_for_full_segments`, `test_restored_segments_are_kept_without_retention` and `test_lower_retention_frees_space_before_first_write`. The last now fills a file system instead of limiting the file size, under which no start can succeed, and requires that the node runs.
