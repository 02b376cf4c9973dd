# A stalled client delays other large messages at a buffer limit

**Found by** a model that tested [the node's limits](../node-limits.md). It is not fixed.

A gateway promises three things. Its buffers are bounded. A connection survives an outage shorter than `liveness_timeout`. Bytes that it has SACKed or written are not dropped. Clients that stall inside a large message, or stop
reading a large reply, can fill any bound within that timeout. The next large message then has to wait, so one of the three must change.

| Option (reasoned) | Why not |
|---|---|
| More exemptions, or a reserve for stalled ones | Only raises the limit. The clients that filled it take the reserve too |
| Abort after a shorter stall | Disconnects a client during an outage that it is promised to survive |
| Drop the partial order | Released clients never resend SACKed bytes within an epoch, and a session would see its input shrink. It cannot work for replies |
| Move stalled buffers to a file | It would work, at the price of disk waits in the transport. Not built |

Messages up to 64 KiB are unaffected.

**Test.** `test_stalled_large_order_delays_no_other_account`, an expected failure.
