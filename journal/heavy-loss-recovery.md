# Recovery from heavy loss

## Problem

At 62b41d6f, `venue` had a p99 handoff delay of 36 to 41 ms, and 70 to 76 ms in its algorithmic class. `lossy_drain` failed two of three runs for want of an overtaken vote. The load simulator showed neither: it had 23 and 30 ms.

We traced real processes as in [handoff-delay-causes](handoff-delay-causes.md), and read the packets of the worst orders and of the slowest appends on peer links one by one. The *short venue* is `venue` without its rebalance, so its p99 is that of the
lossy handoffs alone. Times are in ms. The trace and the switches are in the commit "Trace and switch the rules of loss recovery".

## What the packets showed

The algorithmic class is slower because each of its handoffs takes the worst of 10 to 40 orders, each with one copy. The busiest accounts also move first, at the source's highest load. The traces showed five defects on top of that:

| Defect | Example | Change |
|---|---|---|
| 1. A retransmission that followed a copy counted as a copy, and got none | A reply was resent alone twice, 24 ms apart | The flag ends with the copy |
| 2. With enough copies in the budget, a packet omitted earlier unreceived bytes. So did PREPARE | A reply arrived behind a gap of 134 bytes, and waited 12 ms for them | From 5% loss on, every packet repeats them |
| 3. Progress on earlier bytes restarted the timeout | A vote of 16 bytes was resent after 20 ms, with a timeout of 15 | It does not under heavy loss |
| 4. A link's timeout was mostly the deviation of the hosts' waits: 8, 21 and 47 ms at p50, p90 and p99, for a path of 0.3 ms. One reported peak of 12 ms also ended its copies | 2% of the appends had no copy, and they were 44% of the worst 2% | It probes 3 ms after its standing RTT, and pays only for that RTT's excess |
| 5. A link's receiver discarded its FEC history at each packet of 1,200 bytes, which it took for a bulk transfer | Ten packets with or after symbols did not repair a gap of 197 bytes | A lossy link keeps it |

| `hst_load venue --rebalance 0 --tail 0`, 2 seeds, each change by itself | p99 of algorithmic orders | p90 of their handoffs | Datagrams per order |
|---|---|---|---|
| None | 26.6 | 21.6 | 8.78 |
| 1 | 24.0 | 23.6 | 8.85 |
| 2 | 25.6 | 12.3 | 8.76 |
| 3 | 24.0 | 15.6 | 8.77 |
| Three copies of a retransmission, with 1 (rejected) | 22.4 | 18.4 | 9.04 |
| Two copies for busy clients (rejected) | 18.1 | 10.1 | 10.30 |
| Two copies on links (rejected) | 24.6 | 19.3 | 9.89 |

The simulator's links have no jitter, so it cannot judge 4 and 5. The shared host's noise differs more between runs than the changes do, so we gave a change to half of the processes of one run, and compared their links.

| p99 from a write to its delivery, without and with the change | Appends | Handoff messages |
|---|---|---|
| The early probe, from the minimum RTT | 59, 43 | 24, 15 |
| No price for reported peaks | 138, 128 | 63, 54 |
| Both, 1 to 3, no FEC on links, and loss detection from the latest RTT | 84, 47 | 45, 20 |

The last two parts of that row showed no gain by themselves, and were not adopted. Change 5 showed none that we could separate either; it stays because the symbols were useless without it.
A probe from the minimum RTT raised `slow_source`'s p99 from 262 to 303, and one from the standing RTT left it at 253. A probe that early for clients raised it to 451.

| Short venue on 32 idle cores, three alternating runs | Before | After, with three copies of a retransmission and no FEC on links |
|---|---|---|
| p99 handoff delay | 38, 36, 40 | 33, 31, 39 |
| Its algorithmic class: p50; p99 | 24, 21, 23; 54, 56, 58 | 19, 18, 19; 54, 42, 53 |
| p99 of the other orders | 44, 40, 46 | 35, 36, 35 |
| p99 of a commit; of the freeze | 17, 17, 16; 26, 23, 25 | 12, 12, 12; 16, 14, 15 |

## The overtaken vote

`traces.overtaken_votes` counts what docs/reference/report.md says: a source that is released by an outcome instead of the target's vote. The target told the client only after 5 ms, so the link had to lose the vote for 5 ms plus the client's RTT.
A link now repairs a loss in about 3 ms. Only clients within a few ms could win that race, and their probe order made nearly all of them count as busy, whose target votes ahead, during the source's commit.

| Change | Count in three runs on idle cores |
|---|---|
| None | At least 1, 0, 0 |
| Under heavy loss the target tells a client within 10 ms at once, so that its path backs up the link | 2, 2, 3 |
| And a connection that was idle when the attempt began is not busy for one order, which saves a link message | 8, 7, 7 |

The count is random: with a mean of 7, about one run in a thousand has none.

## Overlapping chains

The report counted a second hop as overlapped only if it began in the loop iteration of the activation. A node that waits for its core defers the session's turn to the next iteration. 37 nodes on four shared cores reproduced that: 93, 97 and 97 of 100.
A hop now counts until its node has confirmed the previous handoff and has the client's confirmation: 98, 100 and 100. The two others probably waited longer than the client's round trip of 30 ms.

## Rules that we turned off

Each ran by itself in `hst_load`: `venue` on shared cores and stalling machines, `slow_source`, and `recovery` or an overloaded `drain`, with one or two seeds. The p99 of one build varies by about 5% in the first and 15% in the others.

| Rule | Without it | Decision |
|---|---|---|
| A vote behind a backlog is also sent as a datagram | No change | Removed, with the frames that other packets carried |
| A server's acknowledgement waits for twice the jitter | No change there, but `QueueOverflowReducesTheSendRate` fails | Stays |
| READY's timeout includes the probe's RTT | No change | Removed |
| A new epoch inherits the peer's queue delay | No change | Removed |
| A first timeout assumes 1/16 loss | Retail orders at the onset: 81 instead of 68 | Stays |
| A lone message's copies are further apart | In bursts of 3 ms: 112 instead of 80 | Stays |
| A long silence counts as a queue | `recovery` takes 1.0 s instead of 0.4 | Stays |
| The FEC window restarts; a handoff resends half of a round trip; a link counts jitter as distance | With all three off, three tests fail | Stay |
| Credit grows; an unsampled link's RTT is bounded; FEC delays loss detection | These cases hardly reach them | Stay |

protocol.md now has 7,100 words, but only because the wire format has a page of its own. The release's page had 5,700 beside its wire format. **So the page does not have fewer rules**: we removed three and added five.

## A busy connection that falls behind

At full size, one or two accounts of several thousand orders/s were up to 21 s behind. One cause reproduces in the simulator: a delay that no host reports, together with any loss above 2%, took the client's window down to 2,400 bytes.
Its own packets caused neither, and its orders kept coming. We did not confirm that this was the cause at full size. Without loss, 64 KiB still carry only 2,700 orders/s at an RTT of 150 ms.

| `hst_load venue --gateways 2 --terminals 20 --load 1.5 --terminal-machines 1 --machine-stalls 0.5 --machine-cost 0.00002 --drain 0 --rebalance 0 --fault 4 --tail 2 --seeds 3` | p50 | p99 |
|---|---|---|
| Before | 261 | 3,347 |
| The floor of 64 KiB also holds under loss, unless the sender is bulk or its trains show congestion (chosen) | 66 | 473 |
| A floor of 256 KiB for every sender | 48 | 3,067 |

A log's link has the same mode. Behind a starved proxy on the shared host, one sent 1.5 MB/s at an RTT of 25 ms while 3 MB piled up. With a floor of 512 KiB that backlog vanished, but the orders were as late. We did not adopt it.

## Question for many machines

Do these changes lower the wide drain's delay on machines that stall and pay for each datagram? Two further variants trade copies against queues, which one machine cannot decide: 4 instead of 12 ms of jitter as distance, and a link window
that delay and loss cannot push below 512 KiB instead of 64.

| Wide drain on 42 machines, alternating | p99 handoff delay | p99 of the other orders | p99 duration |
|---|---|---|---|
| Before (63dcdc81) | 38, 50, 57 | 41, 37, 39 | 306, 315, 327 |
| Changes 1 to 5, with the trace | 39, 42, 62 | 37, 36, 37 | 310, 308, 329 |
| And 4 ms of jitter | 39, 36, 55 | 31, 31, 36 | 298, 312, 331 |
| Instead a link window of 512 KiB | 42, 51, 34 | 31, 34, 31 | 312, 317, 306 |

Eleven of twelve runs met the target of 60 ms. **That is this cluster's merit**: the old code met it too, and the runs do not separate the variants. The changes cost 5% more datagrams. The cluster took about 38 core-hours.
The 4 ms also lower `slow_source` from 293 to 239, and no allowance at all to 181. They are the next thing to try, on idle cores by themselves. Our only runs there had them together with the larger window and a target that resends the source's
replies before its activation commits: 57, 30 and 49 in the short venue, with a generator lag of 12, 5 and 19 ms. None of the three was adopted.

## What stands in the way

| Target | Measured | Obstacle |
|---|---|---|
| `venue`: 30 ms | 31 to 39 for the lossy handoffs alone | Their worst 2% average 36 ms: 19 to 27 are lost orders and replies, and 7 the commit. Two copies for busy clients cut the algorithmic p90 by half, for 1.5 datagrams more per order |
| At 1% loss: 7 ms | 12, 12, 12; retail 7, other orders 8 to 9 | In 28 to 38 of the worst 47 handoffs the longest wait is the commit, whose p99 is 7 ms. Nine in ten are busy connections, which take the worst of many orders. Loss and the cutover decide almost none |
| 8 datagrams for an order | 8.03 in `hst_load venue --drain 0`, 7.86 before; 8.8 with its drain | The retransmissions' copies |
| 40 for a handoff | 76 in `hst_load drain --gateways 20 --cores 0` | 25 are control packets of the client's link. The probe order that measures the delay is an order of a quiet terminal, which costs 25 by itself there |
| `unpaced_drain`: 50 ms and 5 s | Shortened to 9 s: 204, 292, 3,087, 684, 236 and 1,476 ms; 4.3 to 11.4 s | Its load generator, below |

In `unpaced_drain` the median delay is 10 to 14 ms, and the p99 follows the generator's lag of 65 to 1,493 ms. Three of those six runs exceeded its limit of 100 ms. A terminal process runs for 30 to 44% of the time, and the worst one waits for a core for
55 to 90%: it is always runnable, beside 64 nodes of equal priority. The simulator has a p99 of 9 ms when each node has a core. A drain over 4.3 s gained nothing: 1,351, 1,200 and 189.
`hst run` lowers the nodes' priority only above two nodes per core, and this scenario has exactly two. Lowering it on every saturated host is untested.
