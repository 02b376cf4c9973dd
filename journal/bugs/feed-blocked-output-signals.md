# A blocked stdout made `hst log` ignore signals

**Found by.** An independent model testing the feed.

**Symptom.** It still ran after four signals in 20 s.

**Cause.** The write blocked the loop that handled the signals.

**Fix.** It polls stdout before each write, and handles signals meanwhile. After a signal it waits for `--timeout`, so that a slow reader still gets each record once, and then exits with status 1.

**Test.** `FeedOutputTest.SignalEndsARunWhoseOutputIsBlocked`.
