# The CPU cost of loss repair

## Problem

Eight connections with 2,000 orders/s each [saturated a gateway](lossy-peers.md#a-saturated-gateway) at 30% loss. The p99 handoff delay was 3.6 s, against 296 ms in release 0.1.0,
and a third of the nodes' samples were in the repair code.

Real times below are from one VM with 8 vCPUs (AMD EPYC), built by GCC 12 at `-O2`. It is faster than the VM that saturated, so the old code had a p99 of 26 ms on it.
Its speed varied by a factor of two within the hour. Virtual times are from `hst_study orders` at 2,000 orders/s and 30 ms RTT.

## The arithmetic

A 64-byte block takes two shuffles and about six other vector instructions. We estimate 4 cycles for it, and so a roofline of 0.13 us for a symbol over 8 KiB.

A temporary program coded the venue's orders at 30% loss, with a window of 8 KiB and two bytes of symbols for each byte. Each range is two runs, and each row includes the one before.

| Variant | One symbol, us | Decoding, us per order | The same with four orders in a packet | Lost bytes that it then recovers |
|---|---|---|---|---|
| A hash and an ISA-L call for each block | 0.73-1.40 | 2.1-4.0 | 3.2-4.6 | 88.3% |
| One dot product, and no elimination until a run of gaps has enough symbols | 0.29-0.35 | 1.7-1.8 | 2.8-3.0 | 88.3% |
| Whole blocks are eliminated once for all columns; 128 symbols instead of 64 | 0.20-0.25 | 0.8-1.0 | 0.7-1.2 | 99.4% |

The last two rows have the same encoder, so their first column shows the noise. A symbol's coefficients are consecutive in one fixed sequence, whose product tables are therefore precomputed.
Larger blocks would round small gaps up, and one call for several symbols would need 74 KB of tables. We tried neither.

After the second row, the repair code had about 7% of the gateways' event loops, and `sendmmsg` 36%. The CPU time per order hardly shows that: it fell from 68.9 to 67.7 us, because a gateway spends its
spare time on smaller batches. With 20 moved connections instead of eight, it was 33 us.

## Fewer packets

Each row is one change, over 400 handoffs or, in the last two rows, 1,200. Bytes are IP bytes per stream byte.

| Change | Before | After |
|---|---|---|
| A gap under repair is not acknowledged at once | 1.90 datagrams per order at 30% | 1.68. On the relay, the gateways' bare ACKs for busy connections fell by 84% |
| A window of 16 KiB instead of 8 | 3.15 bytes at 30% | 3.07 |
| With it, twice as many symbols and gaps in the decoder | p99 order latency of 120 ms at 30%, on a shared CPU | 43 ms |
| A handoff resends half of a round trip | 1.99 bytes and a p99 of 6.9 ms at 1% | 1.94 and 7.3 ms |
| The repair interval then counts the previous epoch's bytes | 1.94 and 7.3 ms | 1.94 and 6.5 ms |

**Wrong guess.** We expected to shorten the window. A busy server sends bursts of full packets, which need a longer one.

| Not kept | p99 in ms (bytes) at 1% | At 30% |
|---|---|---|
| The design | 6.5 (1.94) | 16.7 (3.03) |
| 2.5 standard deviations in the repair ratio | 6.0 (1.99) | 13.6 (3.31) |
| A repair interval of 1,000 bytes | 5.8 (2.00) | 15.7 (3.09) |
| One deviation and 800 bytes | 6.2 (1.99) | 19.6 (2.66) |
| Three deviations and 1,800 bytes | 6.7 (1.95) | 13.6 (3.49) |
| A handoff resends a quarter, which does not cover all that its commit can overtake | 6.4 (1.91) | 16.3 (2.99) |

## States that outlasted an overload

Cheaper symbols do not explain seconds. We therefore ran `hst run` with terminals, proxy and three nodes on one core: one log copy, 2,000 orders/s and a handoff each second for every connection,
and a sudden onset of 30% loss. With eight connections, the cheaper code still had a p99 handoff delay of 289 ms, against the release's 74. Temporary counters and a log of the congestion window showed three causes.

| Cause | Change | Effect by itself, in virtual time |
|---|---|---|
| A busy host delays every packet by 1 ms, which `OverflowDetector` took for a full queue | The queue must stay above half of its mean | Orders are late in 0 instead of 1,192 of 3,000 ms |
| After a stall, the window had more gaps than the decoder solves. Retransmissions then filled the old gaps only as fast as new ones came | A retransmission halves the repair window | The median backlog after 2 s of congestion lasts 1.1 instead of 8.1 s |
| Delay had reduced the congestion window to 4 to 10 kB, where it stayed for 2 s on an idle path. One of its small rounds always lost nothing, so no loss counted as random | It grows back to its earlier size while there is no queue | That backlog lasts 1.1 instead of 3.5 s |

| Not kept | Why |
|---|---|
| Symbols despite a queue of a whole RTT | On a 5 Mbit/s link with 5% loss, the median delay rose from 0.28 to 11.7 s |
| The queue must last 250 or 500 ms | Redundancy sustained a real overflow, and the busy host still caused suspensions |
| 64 gaps in the decoder instead of halving the window | It works too, with 1.6 s, but multiplies the work that one packet can cause |
| A quarter of the window instead of half | The p99 at 30% rose from 15.7 to 19.7 ms |
| A window that a handoff has carried grows to 64 KiB | The median delay on a full 4 Mbit/s link rose from 0.33 to 0.47 s |

## Results

One valid run of each case on six of the eight vCPUs, with the unchanged eight connections. Cells are the p99 and p50 handoff delay in ms, and IP bytes per payload byte. The peers ran for 7 s instead of 14.

| Case | Three copies | One copy | `quic_x3` | `quic` |
|---|---|---|---|---|
| `handoff_delay_loss_1` | 13.6, 7.2, 2.03 | 8.3, 4.5, 1.98 | 16.0, 3.5, 4.16 | 72.4, 35.4, 1.47 |
| `handoff_delay_loss_30` | 20.6, 11.8, 4.15 | 20.3, 10.2, 4.03 | 137, 67.6, 4.19 | |
| `handoff_delay_loss_30_all` | 21.5, 13.1, 4.18 | 18.9, 9.9, 4.02 | 190, 66.3, 4.19 | |

Before the last three changes, valid runs of 7 s had 10.0 and 14.2 ms at 1% with one copy. Invalid runs on a busy host had up to 27 ms at 1% and 62 ms at 30%.
At 1%, three copies miss 8 ms: their batched commits had a p99 of 6.8 ms without any loss.

## Limit

Once the single core of the overload experiment is saturated, HST is still slower than the release in three pairs of runs out of four. The first run of each cell preceded two small adjustments.

| Connections | p99 handoff delay, ms | Release 0.1.0 | p50, ms | Release 0.1.0 |
|---|---|---|---|---|
| 8 | 19 and 93 | 102 and 83 | 13 and 19 | 65 and 51 |
| 14 | 1,540 and 2,190 | 499 and 1,300 | 638 and 438 | 195 and 451 |
| 20 | 1,680 and 3,050 | 2,860 and 660 | 851 and 663 | 533 and 348 |

That profile is flat, with 7% in ISA-L. Symbols start again whenever one RTT sample is low, and the congestion window does not count them. We suspect both, and changed neither.
