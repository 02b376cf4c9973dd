# Comparing under packet loss, and with other stores

## Problem

The TCP peers ran through a stream relay, which acknowledges locally and cannot lose a segment. So nothing compared HST with TCP's real recovery, and every peer was our own code.

## The relay

| Choice | Alternative | Why |
|---|---|---|
| One TUN device that returns each packet with its addresses exchanged | veth pairs and netem | One namespace suffices, no checksum changes, and the fault proxy's link model applies. netem was not tried |
| Four queues and threads | One device for each node | The load spreads by flow, also when one gateway has all connections |
| The clean cases keep their proxies | The relay for every case | They need no privileges, and earlier commits can run them. `handoff_delay_loss_0` is the control |
| A late handoff or order is infinite after 5 s | Failing the run | CUBIC cannot carry 2,000 orders/s at 30% loss, and that is a result |
| Wire bytes include IP headers | UDP payload | TCP's header would otherwise be free. HST's figures are about 0.2 times the payload higher for it |

The [review](peer-review.md) then made the peers several times faster at 30% loss.

## HST on the relay

Single runs on 8 vCPUs at -O1, with one log copy unless stated. Figures are the p99 handoff delay in ms.

| Step | 1% | 30% | 30% on all links | The same, three copies |
|---|---|---|---|---|
| Symbols only in data packets | | 135 | | |
| [Symbols by time and data](repair-symbols.md) | 15 | 50, 137, 154 and 191 | 250 | 376 |
| Symbols despite a short QUEUE_DELAY, and a warm-up before the first handoff | | 22 | 26 | 123 |
| Server links send their copies at once, among other changes | 7.7 | 21 and 47 | 31 | 42 |

In the second row, nearly all slow handoffs were in the first round, 270 ms after both the load and the loss had started. The warm-up therefore explains most of the third row's gain,
and it is a change of the benchmark, which applies to all implementations. A sudden onset of 30% loss still delays orders: the p99 over all orders of an 8 s run, warm-up included, is 70 to 90 ms.

**Limit.** At 30% loss, the p99 of a run is the third largest of about 300 samples, and the simulator has 0.6% of handoffs above 25 ms. Single runs therefore fall on either side of one RTT.
With the 1,334 ordinary connections, whose copies cost more, the wire bytes are already 4.2 times the payload, so a higher repair rate has little room.
A peer that sends each packet three times has the same bytes and 141 ms. A twentieth of that is below the roofline of ideal coding, 9 to 13 ms.

## A saturated gateway

On a VM with 32 vCPUs, built by GCC 12, `handoff_delay_loss_30` had a median of 300 ms and a p99 of seconds. These are single valid runs of 3 to 4 s with one copy, unless stated.

| Experiment | p50 / p99, ms | CPU per order, us |
|---|---|---|
| Unchanged | 302 / 534 | 78 |
| Commit 920df7c, from the review that had measured 10 / 26 on 8 vCPUs; an invalid run | 242 / 475 | 78 |
| 20 ordinary connections instead of 1,334 | 166 / 726 | 81 |
| `OverflowDetector` never suspends the redundancy | 247 / 539 | 79 |
| No congestion window and no pacing | 312 / 727 | 79 |
| Symbols despite any queue delay | 463 / 2,996 | 83 |
| The last three together | 1,443 / 2,233 | 76 |
| The relay's threads poll, so that no server wakes them | 294 / 717 | 77 |
| That relay, three copies and four moved connections instead of eight | 88 / 323 | 130 |
| The same with two | 15 / 28 | 167 |

**Wrong guesses.** We suspected a recent change of the congestion controller, then the overflow detector, and then the cost of waking the relay. None of these changes was kept.

All eight connections move to the same gateway. Their 16,000 orders/s leave it 62 us for each, and the gateways' loops were 86% to 92% busy. In a profile with three copies, `RepairSymbol::add_bytes` had 27% of the
nodes' samples and `RepairDecoder::solve_columns` 7%. The former calls ISA-L once for each 64-byte block of a window of up to 8 KiB. [The cost of loss repair](repair-cost.md) continues from here.

## Valkey and etcd

Debian's Valkey 8.0 has a `valkey-benchmark` that sends only one command, so the case needs 9.1. Neither Debian nor conda-forge packages etcd's `benchmark`, so the load is `etcdctl check perf`.

| Valkey, on 8 vCPUs | Result |
|---|---|
| `SET` and `WAITAOF` from one client | 333 ms per write. The replica appears to answer the request for its offset before it has synced |
| Another client keeps asking for the offsets | A mean of 11 to 14 ms, which a few stalls decide. The median is 2.3 ms |
| 1,000 clients, with that client, on four threads of the tool | 14,700 writes/s, and 8,300 per core |
| On one thread | 18,700 to 23,600, and 10,100 to 13,100 per core |
| 200 clients and `hz 500`, as in the case | 30,000, and 23,100 per core |

We first believed that the additional client tripled the rate, and a commit message says so. It did not: the tool counts `SET` and `WAITAOF` as two requests.
