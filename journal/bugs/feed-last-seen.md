# A late seal or a wrong clock hid an erased log

**Found by.** An independent model testing the feed.

**Symptom.** With one node down and another erased, `hst log` exited with status 0 without their orders, if the third had been paused or the clocks differed.

**Cause.** The consumer compared the start of the erased disk, by one wall clock, with the time at which another node had stored the dead node's last seal. A paused member stores that seal long after the owner's end.

**First fix,** since [replaced](feed-history-exchange.md). Each node reports its clock, so the consumer compares ages, with the round trip as a margin. Each also lists the processes that have written its disk. If a known log of that node is not among them, the disk was replaced,
whatever the clocks say. A seal then proves nothing: a running process must have heard the unreachable node after the replacement. Messages that were queued during a pause do not count. A node with a finished drain is exempt, because erasing its disk loses nothing; the consumer cannot tell whether the erasure preceded that drain.
Cost: such contacts are in memory. After a replacement, a node that is down gives status 1 once all nodes that had heard it have restarted, until retention removes the new disk's first segment.
Ages still use each node's own wall clock, so a step of that clock can mislead them. Requiring a contact between those two nodes would need no clock, but most candidates of a large cluster never exchange a message.

**Test.** Those of [the second fix](feed-history-exchange.md) have replaced the first one's.
