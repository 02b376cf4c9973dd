# Repairing loss without a round trip

**Problem.** A connection with 2,000 orders/s sends about 1,000 packets during a handoff. From 0.2% loss on, the median handoff therefore cost it a retransmission.

Both variants ran in `hst_study orders`: virtual time, 300 handoffs, 100-byte orders and replies, the same loss on server links. Bytes are UDP payload per order and reply, so 200 is no overhead.

| Loss, RTT | Orders/s | Copies: p50 / p99 handoff delay, ms | Bytes | Coding: p50 / p99, ms | Bytes |
|---|---|---|---|---|---|
| 0.2%, 30 ms | 2,000 | 33.8 / 35.6 | 359 | 2.0 / 3.7 | 360 |
| 1%, 5 ms | 2,000 | 5.6 / 11.3 | 345 | 1.5 / 5.0 | 456 |
| 1%, 30 ms | 2,000 | 33.8 / 64.3 | 450 | 1.7 / 7.5 | 385 |
| 1%, 230 ms | 2,000 | 259 / 518 | 464 | 3.7 / 9.2 | 398 |
| 1% in bursts of 3, 30 ms | 2,000 | 33.8 / 67.7 | 406 | 8.5 / 38.0 | 376 |
| 5%, 30 ms | 2,000 | 33.8 / 56.0 | 520 | 3.7 / 10.5 | 440 |
| 30%, 30 ms | 2,000 | 36.8 / 69.4 | 839 | 7.5 / 15.5 | 710 |
| 30%, 230 ms | 2,000 | 772 / 1,191 | 725 | 11.5 / 21.5 | 700 |
| 1%, 230 ms | 50 | 259 / 270 | 458 | 40 / 120 | 554 |
| 30%, 30 ms | 50 | 5.6 / 61.9 | 1,235 | 5.6 / 25.6 | 2,106 |

Copies remain for a stream with fewer than four packets in a round trip, and for the last packet of a burst: no later packet could carry their symbols in time.

**Symbols over offsets, not packets.** A code over packets must list each packet's boundaries, which costs a fifth of an order, and its window ends with the epoch.
Blocks at fixed stream offsets need one size per frame, and a target can use the bytes that its source forwarded. Their drawback is that a lost packet touches one block more than it fills.
The decoder therefore solves each run of byte columns separately, which needs no more symbols than the gap's size.

**The rate** is derived, not tuned: the longest run of losses that occurs once in 100,000 packets must be repaired by the next six. The first value that we tried gave the table.

**Forwarded bytes** were datagrams, so a loss between the servers cost a client round trip. They now use the control link's stream. This change was not measured by itself; both columns have it.

**Limit.** The rate assumes independent losses. Bursts of three need a retransmission in more than 1% of handoffs.
