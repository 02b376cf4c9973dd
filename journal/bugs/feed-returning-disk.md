# A skipped log returned out of order after its node ran on an empty directory

**Found by** an independent model testing the feed with one copy.

**Symptom.** A gateway started without its volume, and `--skip-missing` printed orders 20 to 29. With the volume back, the next skip printed 10 to 19.

**Cause.** The consumer kept [overtaking offsets](feed-unreadable-successor.md) only while a node was unreachable. A disk can be absent while its node answers.

**Fix.** It keeps them while anything that it has skipped can return: a node, or a log that no node holds. If no log of the cursor explains a skipped gap, as in a consumer's first run, the cursor names the missing log with incarnation zero. At first an unreachable node counted as an explanation too, and an independent model showed that it can return without its volume.

**Cost.** Such a log is usually gone for good, and each start of the consumer adds the open connections. Above 4,096 offsets, about 100 KB, the skip therefore becomes final: the offsets are removed, and the log is not read again.
Until then, earlier releases reject the cursor. Making the skip final at once would have lost the other connections' records on a volume that was only unmounted.

**Limit.** The consumer cannot exclude a log that it has never seen. With one copy, such a log can return out of order after that limit, or if the gap was invisible or had another explanation, as with a connection's first records.

**Test.** `ReturningDiskTest`.
