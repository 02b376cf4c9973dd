# A skipped log returned out of order while its successor was unreadable

**Found by** an independent model testing the feed.

**Symptom.** `--skip-missing` passed orders 10 to 19 while their node was down. A second run with that option printed them after order 29, because the node with order 29 was down by then. Its expiry had the same effect.

**Cause.** The cursor [named the overtaking entries](feed-returning-log.md), and each process read them again for their offsets. A skip also skipped that read.

**Fix.** The cursor has the offsets themselves: one for each connection that was continued, or ended, without its previous record while a node was unreachable. The second read and its blocker are gone.

| Option | Result, by reasoning |
|---|---|
| Wait for the overtaking entries despite the option | Blocks for good once they have expired |
| Drop the whole returning log | Loses the records of other connections |
| A filter of fixed size | Drops the first records of new connections once it is full |

**Cost.** About 25 bytes of cursor for each such connection, which includes each that was open at a start of the consumer, until the node returns or leaves the directory. Earlier releases reject the cursor meanwhile.

**Tests.** `ReturningLogTest`, `FeedInterruptionTest.SkipsDuringOutagesCauseNoRepeatOrReordering` and `test_skipped_log_stays_in_order_while_its_successor_is_down`.
