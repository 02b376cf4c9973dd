# Lower retention did not let a node start on a full disk

**Found by** an independent model testing storage.

**Symptom.** Each start failed with an error that named the retention settings, but lowering them removed no segment.

**Cause.** Expiry by age waits for the other holders' consent, and expiry by size for a compaction. Both need a running log, which needs a new segment.

**Fix.** A start without room for its first two segments removes due segments at once, up to three times `log_segment_size`. The remainder expires in the usual way.

**Cost.** Those segments go without a check by another clock, and ahead of older entries that repair has stored later. The other holders keep their copies, but no longer repair them.

**Test.** `test_lower_retention_frees_space_before_first_write`. It now fills a file system instead of limiting the file size, under which no start can succeed, and requires that the node runs.
