# A log that returned after a skip was delivered out of order

**Found by** a model reviewing the feed.

**Symptom.** `--skip-missing` printed a connection's second byte while the node with its first was down. The next run printed the first.

**Cause.** Only the skipping process knew each connection's offset. A log with one copy has no links, and with three copies a skipped link covers only the direct predecessor.

**Fix.** The cursor names, for each log, the range of entries that were delivered without their predecessors while a node was unreachable. A new process reads those again before anything else, and drops the records that they have overtaken. The ranges end once all nodes have answered and their backlog is delivered.
An offset for each connection would have made the cursor unbounded. Dropping the whole log would have lost other connections' records, and those saved after the skip.

**Cost.** That second read. If retention has removed the range, the consumer blocks until another skip, which can then reorder. Earlier releases reject a cursor while it has such a range.

[Offsets in the cursor](feed-unreadable-successor.md) have since replaced the second read.

**Tests.** `ReturningLogTest` and `test_skipped_log_does_not_return_out_of_order`.
