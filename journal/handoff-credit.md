# Credit for handoffs, and the datagrams of a handoff

## Problem

A source paced its drain with a spread that followed the client's RTT, a burst limit, and a window of young and overdue attempts
([drain-overload.md](drain-overload.md)). It could not see what other sources sent to the same target, and it could not tell a silent client from congestion:
3,019 suspended clients delayed 193 live ones by 13 s.

## Design

An OFFER waits at the target, before any connection exists for it. That is the same as a delayed OFFER, so the safety argument and the model are unchanged.
These options were rejected by calculation, without being built:

| Option | Why not |
|---|---|
| A fixed number of handoffs per target | 2,000 clients at 230 ms must be in progress together, while 30 targets on one machine can afford about 30 each |
| The handoff's duration as the congestion signal | It grows with loss and RTT as much as with a queue. The RTT that READY reports does not |
| A ping before the offer, so that a silent client never takes credit | A fourth client round trip does not fit P5 at 230 ms |
| No default rate at the source | With 300 targets, each grants at once, and the source does all its handoffs in one burst |

So the source keeps one rule, as the default of the operator's rate: 1,000 offers per second, or all within 0.6 s. A silent client still holds credit for one RTT plus 10 ms.
That is shorter than a handoff, so it cannot delay the others. The tolerated queue delay of 60 ms is a judgement and has no derivation. It was 20 ms in the first run below, and
was not varied alone.

## The minimum for P5

A handoff is four exchanges with the client and three between the servers. At 30% loss an exchange succeeds with probability 0.49 and an attempt sends 1.7 datagrams, so one
transmission per timeout costs 3.5 datagrams per exchange: 14 with the client and 10 between the servers, 24 in all. At 30 ms that keeps P5. At 230 ms it does not
(3.5 s in [handoff-trade-offs.md](handoff-trade-offs.md)).

`hst_study handoffs`, 30% loss on all links, one handoff at a time, so the peer link batches nothing. Each cell is p99 duration in ms, datagrams at the client, and all datagrams sent:

| Schedule | 30 ms RTT | 230 ms RTT |
|---|---|---|
| Every RTT/4, as before (from the earlier study) | 159, 40, not counted | 1,208, not counted |
| The outcome between target and client once per answer timeout | 171, 32.9, 62.8 | 1,209, 37.3, 67.8 |
| And 2 transmissions RTT/8 apart, then a wait of at most 80 ms | 217, 20.6, 47.8 | 1,151, 39.3, 70.1 |
| 3 transmissions, then a wait for the answer | 196, 22.6, 50.1 | 1,412, 25.7, 53.8 |
| 4 transmissions | 176, 26.4, 54.5 | 1,325, 29.5, 58.1 |
| 4 transmissions RTT/32 apart | 176, 26.4, 54.5 | 1,189, 29.5, 58.0 |
| One per answer timeout | 541, 13.6, 39.8 | 1,491, 29.7, 59.1 |

We chose four transmissions RTT/16 apart, which keeps the duration, and the last row while the target reports a queue. The client's share then is at its minimum. The peer link's
26 datagrams are not: its redundant copies protect the cutover's latency, and only batching amortizes them.

## The full-size `lossy_drain`

One run each on an 8-vCPU AMD EPYC VM, with three log copies. "A third" has a third of the terminals and of the drain's duration, so the same rates.

| Build | Size | Drain, s | p99 duration, s | p50 background latency, ms |
|---|---|---|---|---|
| The released commit, one copy | A third | 2.9 | 0.37 | 13 |
| Credit with a 20 ms threshold | Full | 19.2, incomplete | 8.3 | 228 |
| 60 ms, and links that batch while their RTT shows a queue | A third | 6.4 | 1.6 | 145 |
| And a minimum send rate for links (much steal time) | A third | 7.7 | 3.0 | 216 |
| The same without batching (much steal time) | A third | Unfinished after 16 | | |
| Batching of at most 20 ms, and the minimal schedule from 5 ms of queue | Full | 18.6, incomplete | 6.3 | 294 |
| `0a18e7e`: copies in a short queue, with the endpoint's other overload changes | Full | 13.8 | 3.5 | 255 |

At `0a18e7e`, `unpaced_drain` moved 2,516 connections in 27 s, where the released commit had moved 6,000 in 31 s with one copy on another VM. Its 10,000 orders/s overload the machine without a drain.

**Limit.** The machine sends about 260,000 UDP datagrams per second, counting the proxies' second send. Orders, keepalives and replication need most of that before the drain starts.
A drain also ends 2 to 3 s after its last handoff; we suspect the copying of the drained nodes' logs, and did not trace it.

**Wrong guess.** We blamed the high commit latency on the link's congestion window. A minimum rate alone gained nothing that the noise let us see. The links had 25 to 55 kB unread at 10 to 26 ms RTT,
which suggests head-of-line blocking, so they now keep their redundant copies in a short queue.
