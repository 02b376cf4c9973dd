# An exception from the callback stalled a `Feed`

**Found by.** An independent model testing the feed.

**Symptom.** A program that caught it got 4 of 10 records.

**Cause.** The timer was set again only after the callbacks had returned.

**Fix.** It is set before them too.

**Test.** `FeedOutputTest.FeedContinuesAfterItsCallbackHasThrown`.
