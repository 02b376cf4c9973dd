# Expired entries without records blocked an up-to-date cursor

**Found by.** An independent model testing the feed.

**Symptom.** After an idle period longer than `log_retention`, the next order was not delivered.

**Cause.** An idle log starts new generations so that old ones can expire. Their commands and snapshots expired unread.

**Fix.** Only an entry with records raises the position. The consumer reads the entry behind the range, and passes the range if the positions prove it empty. A log that has ended and expired whole has no such entry, and still blocks.

**Test.** `FeedSkipTest.ExpiredEntriesWithoutRecordsDoNotBlock`.
