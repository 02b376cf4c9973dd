# With one copy, a handoff overtook a long backlog

**Found by.** An independent model testing the feed.

**Symptom.** With retention or `--skip-missing`, most of 10 MB before a handoff was dropped. With `--account`, an unrecorded message let a later order pass 3.8 MB of earlier ones.

**Cause.** A scan remembered only the first record of each ownership. Once that was delivered, nothing held the successor back.

**Fix.** The tracker keeps each ownership until its last scanned entry is delivered. It no longer stores anything for each record.

**Test.** `OneCopySkipTest.SkippingConsumerDeliversAWholeBacklogBeforeAHandoff` and `RecordWithoutAnAccountDoesNotReorderAFilteredBacklog`.
