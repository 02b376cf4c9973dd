# Traffic in another log hid a blocker

**Found by.** An independent model testing the feed.

**Symptom.** A blocked `hst log` neither timed out nor warned while another account traded.

**Cause.** Any delivered entry counted as progress.

**Fix.** The timeout follows `backlog_progress_count`, which omits entries saved after the start. With `--follow`, each blocker has its own timer.

**Test.** `FeedSkipTest.CursorAheadOfAllNodesIsNamedAndOtherTrafficIsNoProgress`.
