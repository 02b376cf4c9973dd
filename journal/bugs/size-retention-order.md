# Size retention removed the newest orders

**Found by** an independent model testing storage, and by a model's audit of disk replacements.

**Symptom.** With `log_retention_size`, a drain deleted every copy of 2,048 to 2,500 orders that were seconds old, while 7,000 older ones remained. One disk replacement ended the repair of the
retained history, and three more then lost 5,300 of 6,800 orders with a healthy status.

**Cause.** Retention removed the segment with the lowest number, but repair appends old entries after new ones. Removing that segment also raised the log's expired index past older entries that were still held, and repair ignores those.

**Fix.** `ExpiryOrder` tests whether a later segment has older entries than the first. If so, the oldest prefix of a log expires instead. Its expired index becomes durable, and compaction then frees the space in place.
Checkpoints still name such entries, so recovery compares expired extents with their segment's table. An archive gets a hard link to the segment first.

| Option | Why not |
|---|---|
| Remove the first segment, and let repair restore its recent entries | Built earlier. Holders that got their copies together removed them together |
| Append the recent entries again | Built earlier. Strict order rewrites the whole log to free one segment, so it had to tolerate a quarter of the log out of order |
| Delete a segment in the middle | Every release's recovery takes that for damage |

**Cost.** No format changes. A log without copies expires as before. Otherwise a segment is compacted once for each log in it, at most. The last segment of an incarnation and a damaged one cannot be compacted, so
expired entries keep their space there. Copies are ordered by their owners' clocks.

**Tests.** `ExpiryOrderTest`.
