# After a skip, a session's start followed its end

**Found by** an independent model testing the feed.

**Symptom.** `--skip-missing` printed a session's last orders and its end while the holders of its first two logs were down. The next run printed its start.

**Cause.** Only records were compared with the cursor's [overtaking offsets](feed-unreadable-successor.md).

**Fix.** One rule covers both: an item is omitted if its offset is below its connection's overtaking offset. An end counts as one more byte, because a session without orders starts and ends at the same offset. No cost.

**Test.** `ReturningSessionTest`.
