# Where a handoff's delay goes

## Question for many machines

The [redundancy budget](redundancy-under-congestion.md) doubled the wide drain's p99 handoff delay on 42 machines, and the simulator had predicted a gain. One machine has neither those stalls nor their network.
Which wait makes up the worst 1% of handoffs there, and which reaction to delay causes it?

## Method

A temporary trace recorded each write, packet, consumption, commit and transition of a connection around its handoff. A script aligned the machines' clocks by their fastest packets, and split each handoff's slowest order into waits.
Half of the wide drain's handoffs are the clean moves before it, so its p99 is about the worst 2% of the lossy ones. Three clusters of 42 machines took 125 core-hours. Times are in ms.

## Causes

| Mean of the worst 2% | Total | Lost order | Network | Order frozen | Commit | Reply waits for the target | Lost reply |
|---|---|---|---|---|---|---|---|
| Cluster 1, before; two runs | 469, 610 | 82, 172 | 15, 21 | 22, 23 | 116, 167 | 220, 214 | 12, 9 |
| Cluster 1, with changes 1 to 3 | 197, 155 | 10, 25 | 30, 21 | 23, 7 | 90, 69 | 20, 19 | 23, 13 |
| `unpaced_drain` before, best run | 222 | 3 | 10 | 22 | 78 | 107 | 3 |
| The same with changes 1 to 5 | 88 | 9 | 10 | 17 | 43 | 4 | 4 |

**Our guess was mostly wrong.** We had blamed missing copies, which explain a quarter. 66 of the 67 worst handoffs left one gateway, whose machine lost 47% of its time to other tenants, and which the loss saturated:
its commits took 74 to 99 ms at p50. The other four had a p99 of 65 to 200. The largest wait was the handoff's own. A reply that committed during the freeze waited for STATE, the vote and the target's activation.

`hst_load slow_source` is fitted to that gateway. All its handoffs leave the slow machine, so its p90 corresponds to the real p99.

## Changes

| Change | `slow_source`, 4 seeds: p90, p99 | Real processes |
|---|---|---|
| None | 146, 277 | Cluster 1: 415, 642 |
| 1. Only a standing queue has a price, and a retransmission pays no more than its original | 225, 452 | 451, 256 |
| 1 and 2. A frozen source sends its committed output | 190, 376 | Both runs missed their start time |
| 1 and 3. The busiest accounts move first | 40, 362 | 224 |
| The same, and the others may wait for them | 35, 331 | |
| 1 to 3 | 36, 308 | 159, 136 |
| 1 to 3, with a standing queue for quiet senders only | 38, 224 | |
| 4. Up to 12 ms of unreported RTT excess count as distance | 37, 277 | |
| 5. Peer links spend their copy on FEC | 37, 355 | |
| As committed | 35, 265 | Cluster 3, below |

A twentieth of the connections has nine tenths of the load, so change 3 ends the source's saturation before most handoffs start. It gains nothing where all connections are alike.

Change 1 lets a queue near saturation look empty. The committed rule is the lower of the smoothed and the latest RTT, which needs no state. Change 4 followed a real `venue` on a busy host: replies on a path of 6 ms lost their copy
to 5 ms of jitter, although a retransmission took 40. Changes 4 and 5 make `CommitsNeedNoRetransmissionWhilePeerLinksBatch` pass again, with about 35 instead of 144 ms. A link's FEC without the budget's price overflowed a queue in `CongestionEndsAfterABurstOfLoss`.

Cluster 2 had plain round trips of 40 to 95 ms at p99, and could not separate the variants: 482, 203 and 1,132 without changes, 905, 310 and 291 with 1 to 3, 201, 143 and 314 with 4 too, and 583, 293 and 148 with all.
Six of its twelve reports lacked one host's results or had a log copy that timed out, and a seventh was invalid for generator lag. In cluster 1, the run with 159 also lacked one host's results.

## Result

| Alternating runs | Before | After | Target |
|---|---|---|---|
| Cluster 3: p99 delay | 128, 191, 152 | 97, 96, 93 | 60 |
| Its p99 duration. The new build also has the nodes' pre-shared keys, which probably explain most of this | 1,049, 1,158, 768 | 398, 449, 472 | 600 |
| Its p99 of the other orders during the drain | 101, 134, 101 | 126, 88, 80 | |
| `unpaced_drain` for 8 s on 32 idle cores, with the prototype | 457 (invalid: generator lag), 296, 211 | 106, 82, 84 | 50 |
| `hst_load slow_machine`: p99 delay, duration | 2,879, 3,872 | 1,941, 2,864 | |
| `hst_load recovery --cpu-spread 0 --network-cost 0.000092 --fault 3`, 8 seeds: goodput, recovery | 86%, 0.5 s | 84%, 0.3 s | 90%, 1 s |

Without an alternating baseline, the committed code had 37, 32 and 32 in `venue` (target 30), and 11, 11 and 17 in its rebalance with a steady 1% loss on the terminals' links (target 7). The other orders had 31 to 33, and 10 to 15.

## What stands in the way

- **Ordinary orders.** In `venue` and on 42 machines, an order in a handoff is now about as slow as any other. What remains is mostly the commit at 30% loss on machines that wait for a core.
- **`unpaced_drain` saturates 32 cores, and sometimes its terminal processes.** The committed code had 101, 977 and 663 on one machine, and 109, 80 and 111 on another. The two slow runs had a generator lag above 250 ms, which makes them invalid.
  The earlier price has the same mode (348, 97, 72, with lags up to 98 ms), so it is not new. Nothing slows a drain after its 2 s of postponement.
- **Datagrams at 30% loss** remain 9.3 for an order in `hst_load venue`: 3.6 on peer links, 2.9 copies to and from terminals, 1.9 originals and 0.9 others.
  A handoff's control takes 25 on the client's link, after the client's relayed vote lost its copies (13.4 votes instead of 16.5). We did not count a whole handoff again. Reaching 40 needs shared link packets and commits for several handoffs.

## Open

`chained_bulk` and `paused_source_replicated` passed once on idle cores. `lossy_drain` failed once there, although its drain took 8.1 s, its p99 duration was 180 ms and its p99 delay 18 ms. That run's other fields were not kept.
We suspect `traces.overtaken_votes`, which needs a slow peer link and was zero in one run of 2217f52b too, but have not confirmed it. At a load average above 100, all three failed or timed out, and `paused_source` passed.

## Rejected

| Variant | Result |
|---|---|
| A first timeout of one deviation instead of four under heavy loss, in the commit "Try a first timeout of one deviation under heavy loss" | Cluster 3: 77, 200, 123, with 3% more datagrams. `venue`: 32, 30, 42. No gain |
| No reported queue delay at all, and all jitter as a benefit | Cluster 1: 221, 384. It was only an upper bound for what copies can gain |
