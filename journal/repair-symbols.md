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

**The first rate** was derived, not tuned: the longest run of losses that occurs once in 100,000 packets must be repaired by the next six. The first value that we tried gave the table.

**Forwarded bytes** were datagrams, so a loss between the servers cost a client round trip. They now use the control link's stream. This change was not measured by itself; both columns have it.

## Poisson traffic and batched replies

The first table has periodic orders of one size and no log. On the [packet relay](lossy-peers.md), the same code had a p99 of 135 ms at 30% loss, not 15.5.
The study therefore got the venue's traffic: Poisson arrivals, 48 to 274 bytes, and a log whose sync takes 0.3 to 0.5 ms. It reproduced the gap, and more so with 1.5 ms syncs.
From here on, figures are the p99 handoff delay in ms over 150 to 300 handoffs, and IP bytes per stream byte in parentheses.

| Cause | Change |
|---|---|
| Symbols used only the spare room of data packets, and a batch of replies leaves none | Due symbols get packets of their own |
| A pause between orders, or small orders after a large one, postponed the repair | A share of the symbols follows the clock and the largest recent packet |
| The window covered 12 ms | It is twice as long |
| Each new packet cancelled all scheduled copies, also those of retransmissions outside the window | Only copies inside the window are cancelled |

These four were measured together. At 2,000 orders/s and 30 ms RTT:

| Variant | 1% | 1%, 1.5 ms syncs | 30% | 30%, 1.5 ms syncs |
|---|---|---|---|---|
| Before | 10.3 (1.95) | 36.9 (1.81) | 72 (3.52) | 173 (3.25) |
| Repair interval of 600 wire bytes, `3p / (1 - p)` per data byte | 6.6 (2.16) | 8.5 (2.46) | 17.7 (3.22) | 16.4 (3.46) |
| 900 bytes | 8.6 (1.93) | 9.9 (2.06) | 19.9 (2.95) | 22.8 (3.07) |
| 600 bytes, `5p / (1 - p)` | 4.9 (2.17) | | 11.9 (3.92) | |
| 1,200 bytes, 0.15 per data byte | 6.3 (1.95) | 10.1 (2.02) | | |

We expected the clock's share to be the cheaper one. It is not: a short interval sends packets with only symbols, and their headers cost as much as a symbol.
The design takes the last row's interval, one datagram, with a ratio of the mean loss plus two standard deviations.

| Further change, by itself | Result |
|---|---|
| Declare a loss after 4/3 RTT instead of 9/8, so that the ACK can show its repair | At 30% with 4 ms syncs, 3.74 instead of 4.58 bytes per byte. Nothing with fast syncs |
| Keep the copies inside the window | 15.4 ms (3.71) at 30%, no faster than the design's 15.3 (3.21). Not kept |
| Forget a large packet in 3 packets instead of 8 | 6.1 (2.06) at 1% with the 600-byte interval. The longer interval saves more. Not kept |
| A window of 12 KiB, or twice as many gaps in the decoder | Still 0.6% of handoffs above 25 ms at 30%. Not kept |
| Send due symbols ahead of further new data | Bursts of 12 kB at 10% loss took a mean of 50 instead of 63 ms, and handoffs gained nothing. Not kept |

A trace on the relay showed one more cause: any QUEUE_DELAY stopped the symbols, so a short queue at the gateway became a stall of 130 ms. They now continue up to half an RTT
of queue delay. The ratio also follows the recent loss rate when that is far above the history. Neither was measured by itself.

## Copies against coding

`hst_study orders`, 200 handoffs. "Copies" is the same code with the symbols turned off. Times are p50 / p99.

| Loss, RTT | 2,000 orders/s: copies | Coding | 50 orders/s: copies | Coding |
|---|---|---|---|---|
| 0.2%, 30 ms | 34 / 35 (1.62) | 2.8 / 5.6 (1.88) | 0.6 / 50 (1.84) | 0.6 / 40 (1.87) |
| 1%, 5 ms | 6.4 / 11.7 (1.75) | 2.0 / 4.2 (2.24) | 0.5 / 24 (2.20) | 0.5 / 19 (2.24) |
| 1%, 30 ms | 34 / 68 (1.99) | 3.3 / 6.8 (2.00) | 0.6 / 70 (2.36) | 0.6 / 89 (2.51) |
| 1%, 230 ms | 269 / 556 (2.23) | 4.8 / 10.7 (2.01) | 253 / 349 (2.22) | 35 / 98 (2.88) |
| 1% in bursts of 3, 30 ms | 35 / 69 (1.80) | 7.9 / 34 (1.97) | 0.6 / 111 (1.90) | 0.6 / 89 (2.10) |
| 5%, 30 ms | 34 / 65 (2.61) | 4.2 / 9.4 (2.31) | 2.3 / 75 (3.60) | 2.4 / 79 (3.83) |
| 30%, 5 ms | 7.5 / 13.9 (4.35) | 5.9 / 10.6 (3.58) | 1.1 / 20 (6.00) | 1.7 / 19 (6.12) |
| 30%, 30 ms | 132 / 319 (2.73) | 8.1 / 15.3 (3.21) | 6.1 / 90 (5.88) | 12.5 / 61 (6.47) |
| 30%, 230 ms | 929 / 1,432 (3.49) | 11.6 / 322 (3.12) | 259 / 468 (5.57) | 34 / 123 (7.13) |
| A full queue: 4 Mbit/s, 8 kB, 30 ms | 11,800 / 25,000 (2.53) | 10,600 / 24,000 (2.64) | 1.8 / 2.4 (1.67) | 1.8 / 2.4 (1.67) |

At 1 order/s both send only copies. The p99 excess latency is then 62 ms at 1% and 66 to 70 ms at 30%, or 480 and 620 ms at 230 ms RTT.

## Limits

- **Thin streams.** Below four packets in a round trip, copies start only after a recent loss. At 1% a lost order therefore usually waits for a probe. Copying every order
  would double the packets of most connections.
- **Bursts.** The rate assumes independent losses, so the longest bursts take about a round trip.
- **Runs of losses at 30%.** At 30 ms RTT, 0.6% of handoffs exceed 25 ms. In the one that we traced, about 19 of 25 consecutive packets were lost. A handoff at 230 ms spans
  five times as many packets, so such a run reaches its p99.
- **A full queue.** The orders fill 88% of that link, and each handoff resends a round trip of them. A trace shows that the redundancy ends and the backlog stays: below 19 kB in
  flight, full packets leave without pacing, and 40% of them overflow. Not carrying the loss rate across a handoff while redundancy is suspended only lowered the median from 13.7 to 10.6 s.
  Later changes to the congestion controller, which include pacing those packets, lowered it to 0.29 s, with a p99 of 0.77 s.
