# What a suspicion costs

## Problem

In an overload every answer is late. Each terminal then queried two members and its owner, and started a TLS handshake. The members are gateways with the same overload, so the queries sustained it.
Only one query in eight got a reply, and a client without a reply never backed off.

Unless stated, figures are from `hst_load`, with 4 or 8 seeds. The *overload* case is `recovery --cpu-spread 0 --network-cost 0.000092 --fault 5 --tail 4`, whose gateways are 99% busy before the loss.
Its goodput varies by about 5 points between seeds, so smaller differences are no evidence.

## Options

All rows after the first start a handshake only after a member has missed the owner, and send status queries in a backoff only together with the group's. A backoff skips the probes and asks one member.

| A client backs off | Goodput | p99 failover delay at 30% loss and a timeout of 100 ms |
|---|---|---|
| Only within the silence in which a member heard the owner (2217f52b) | 51% | 816 ms |
| For 5 s after any false suspicion | 83% | |
| The same, with doubling intervals | 85% | 1,131 ms |
| The same, but asking all members | 82% | 820 ms |
| The same, only after a member's "alive" | 81% | 1,212 ms |
| While its path has a queue of 6% of the timeout | 85% | 837 ms |
| The same with one probe | 80% | 837 ms |
| After a false suspicion, and only behind a queue of 3% (chosen) | 82% | 819 ms |

Loss also causes false suspicions, and a client that then asks one member fails half of its queries. The queue tells the two causes apart. The queue alone would do in the simulator, but on
noisy machines nearly all clients have one. Nobody would then probe, and every true failover would take a third of the timeout longer.

| Also tried, with the second row | Goodput | Why not |
|---|---|---|
| The timeout grows by four times the queue delay | 88% | It would delay true failovers on noisy machines by up to a second |
| Members answer queries despite unsent output or a backlog | 84% | No gain |

A later change of the redundancy budget pushed the same case further into overload, and showed a gap: a quiet client's *first* suspicion lasted for seconds, without any reply.

| At that commit, each row adding to the previous | Goodput |
|---|---|
| The chosen rule | 34% |
| No reply to the first fence also causes a backoff | 43% |
| With doubling intervals | 57% |
| Status queries always accompany the group's | 61% |
| The backoff waits for one more round (chosen) | 56-58% |

The extra round cut the p99 failover delay at 30% loss and a timeout of 500 ms from 1,428 to 1,373 ms, against 1,335 without this backoff. With the budget's own fix the case had 85% and recovered in 1.4 s.

With the first chosen rule, the p99 of true failovers was 215 ms before and after on a clean network, 380 and 388 ms at 70% CPU, and 1,380 and 1,363 ms at 30% loss with a timeout of 500 ms.

## Real processes

The host's load average was 150 to 450. The new program also had that day's changes to commits and redundancy, so these are not the gain of the backoff alone.

| Alternating runs | 2217f52b | New |
|---|---|---|
| Four gateways at 30% loss, each sharing a CPU quota with its proxy: goodput at 0.19, 0.25 and 0.19 cores | 61, 52, 43% | 98, 99, 99% |
| Its p99 order latency, s | 5.7, 4.1, 6.1 | 0.20, 0.27, 0.13 |
| 10,000 resumable connections, 17,000 orders/s, three nodes on one core: p50, ms | 474, 512, 250 | 9, 33, 11 |
| Its p99, s | 3.6, 3.9, 3.5 | 0.47, 1.4, 0.63 |

In two of the last three runs of 2217f52b, the load generator lagged by 0.6 s, which makes them invalid.

## A late client could fence a running owner

A terminal whose own machine is seconds behind asks for a fence at any time. A member granted it after a third of the timeout, so a pause of 170 ms was enough at a timeout of 500 ms.
The member must now also have missed the owner for 7/8 of the timeout. That costs a true failover nothing, because the client's own wait covers it.

**Wrong guesses.** The rule first sat in the log group, where it also delayed the claims of accounts. It then counted the pings of an owner that receives nothing, which was never fenced at a timeout of 3 s.

## A slow handshake delayed later failovers

A gateway that was killed 2 s after a period of loss failed over in 1.3 to 2.7 s at p50. We suspected the detector's memory of long waits. A trace showed peaks near zero, and link timeouts of up to 1 s on loopback.
The nodes had opened their links while they started. A link that is idle, or only receives, never gets another RTT sample, and a peer is silent only if all its links say so.

| Real processes, two or three runs each | Failover p50, ms | p99 handoff duration, s |
|---|---|---|
| Before | 1,342 to 2,651 | Not recorded |
| A link without a request of its own contributes no timeout | 514 to 522 | 2.0 to 2.6 |
| Its first RTT is at most 100 ms, and a much lower first sample replaces it | 514 to 520 | 0.15, 0.25 |

That cap also lowered the minimum RTT, which broke groups at 300 ms. It now applies only to the retransmission timeout; that version has tests in virtual time, but was not timed with real processes.

## Open

- A gateway whose network stack takes its whole core is still fenced (`GatewaysWithASaturatedNetworkStackCauseNoFailover`).
- An idle owner looks missed at the first probe, so a client that is cut off from it can cost a member one handshake in each liveness timeout.
- The members tolerate four times their longest recent wait, counted from the first probe. Counting from a busy owner's last message could save half of the timeout on noisy machines, at some risk of false failovers. It was not tried.
- A resume still needs a full TLS handshake. That matters when thousands of busy terminals resume together; a venue gateway's terminals resume at the rate of their orders, about 330 per second.
