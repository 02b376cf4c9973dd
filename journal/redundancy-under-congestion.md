# Redundancy that cannot sustain its own loss

It continues [redundancy-budget](redundancy-budget.md).

## Problem

At 2217f52b the worst 1% of handoffs in `venue` waited for a lost order of an idle terminal, which did not know the loss rate. Busy terminals and peer links sent three copies of everything, which was most of the datagrams.
A burst of one second left a shaped uplink collapsed for good, because peer links took the queue for a longer route and its overflow for random loss.

Figures are from `hst_load` with 4 or 8 pooled seeds, unless they say otherwise. Times are p99 in ms. Between seeds, the p99 of `machines` varies by about 20%, and the goodput of the saturated case by about 10 points.
*Before* is commit ead43077, which already paces its drain. Other changes of the commit path landed between the two columns; they lowered the clean datagrams from 3.82 to about 3.6.

## Result

| Case | Before | After |
|---|---|---|
| `venue --rebalance 0`: handoff delay of all, and of algorithmic terminals | 51, 25 | 20, 34 |
| Its datagrams per order: clean, at 30% loss, in the 2 s after it | 3.8, 15.1, 5.6 | 3.5, 9.3, 4.1 |
| Its p99 of all algorithmic orders | 15 | 26 |
| `venue_loss_1` | 3.5 | 3.6 |
| `venue --burst-duration 0.005` | 137 | 162 |
| `drain --gateways 30 --cores 2`, saturated: handoff delay, duration | 612, 703 | 765, 1,076 |
| `machines --machine-stalls 0.25 --spare-gateways 55 --server-machines 20 --fault 2`: all, algorithmic; datagrams per order | 154, 99; 23.5 | 70, 144; 14.0 |
| `recovery --cpu-spread 0 --network-cost 0.000092 --fault 3`, saturated before the loss: goodput | 72% | 76%; 86% once servers also reported their commit backlog |

The gain for quiet terminals is paid for by busy ones, which now have one copy on a short path and none behind a queue. Their tail is longer.

Real processes ran alternately with 2217f52b on a host with a load average of 33 to 380, so only the datagrams are reliable. The new build has the other changes of that day too.

| A third of `venue` | 2217f52b | After |
|---|---|---|
| p99 handoff delay, at a load average of 66 to 380 | 294, 89, 100 | 50, 39, 213 |
| The same at 33 to 38 | 67, 88, 74 | 64, 27, 28. One earlier run with idle cores: 18 |
| Thousand datagrams in the run, with 8 s of orders and 4 s of loss | 1,140, 1,324, 1,261 | 907, 937, 874 |
| Four gateways with 0.19 cores each, 5 s of loss: goodput | 40, 60, 44%, already overloaded before the loss | 50, 58, 69% |
| Seconds from the end of that loss until p99 is below 500 ms | 6.4, 7.7, 5.1 | 2.1, 0.8, 0.5 |

`lossy_drain` passed once with each build, with the same p99 delay (36) and duration (194 and 202), and 14% fewer datagrams. An earlier run of the new build missed its limits while other work took all cores.
`paused_source` and `chained_bulk` passed once. The target of 7 ms at 1% loss was not confirmed with real processes, because the host was never quiet enough.

## On 42 machines, the price was wrong

[handoff-delay-causes](handoff-delay-causes.md) later measured the causes, and changed the price.

Two alternating runs each of the wide lossy drain had these p99 handoff delays: 300 and 171 ms with the paced drain and the old budget, and **499 and 283 ms** with this one, despite 22% fewer datagrams.
The plain UDP round trip there was 2.5 ms at p50 and 25 to 45 ms at p99, because of other tenants and not of our rate. Pricing that excess removed copies that would have helped.

The simulator had predicted the opposite for all terminals, though not for the algorithmic ones. Its stalls last at most 16 ms, and were never fitted to those round trips. Fit them first. The price should probably count only a
standing queue, such as the minimum of the latest samples. In `machines`, a quarter of the price for busy senders gave the algorithmic terminals 82 ms instead of 127, for 4% more datagrams.

## The simulator's machines

Each machine has one FIFO queue for all datagrams of its hosts, with a cost for each and random stalls. With 3 us, the release's unpaced drain in `machines` has 112 ms, and 42 real machines had 126 to 149. With 6 us it has 930 ms:
the terminals' two machines saturate. That resembles the collapsed real runs, but nothing proves the same cause. The new budget alone did not prevent it (910 ms). With the paced drain, a run with half of the spare gateways did not collapse.

## Each change by itself

One switch at a time in `venue`, at intermediate states of the code.

| Change | Without | With |
|---|---|---|
| One copy for busy senders and peer links, five for quiet ones | 62; 15.7 datagrams | 66; 9.8 |
| The gateway's alerts | 66; 9.8 | 38; 10.2 |
| A quiet path forgets its clean past when the prior jumps. Its 15 clean packets had diluted a prior of 30% to 9% | 38 | 20 |
| No copies at all on peer links (rejected) | p50 2.3; 10.2 datagrams | p50 5.3; 9.0 |
| Pairs of copies | p50 3.0 | p50 2.4; the same p99, and half of the sends |
| Pairs twice as far apart, in outages of 5 ms | 211 | 163; 150 at three times, which costs 4 ms under random loss |
| The server waits for its commit on a lossy path too, and the client measures that time | 10.24 datagrams | 9.97. After a commit of 1 ms, the first retransmission waits 2 ms instead of 11 |
| A peer link acknowledges at once after 19,200 bytes instead of 2,400 | 3.82 clean datagrams | 3.70 |

## Telling congestion from random loss

| Option | Result |
|---|---|
| `OverflowDetector`: suspend while the RTT shows a steady queue | It could not see a policer, and excluded peer links. Deleted |
| Turn redundancy off now and then, and compare the loss | Not built. A terminal with 60 orders/s would be unprotected for a second in each experiment |
| Compare the first and the last packet of each send (chosen) | It needs no experiment, and bursts of outside loss affect both alike |

`RedundancyTest.CongestionEndsAfterABurstOfLoss` has four kinds of traffic behind three queues and a policer. The comparison alone passed 6 of the 16. The others needed:

1. A copy for a few packets with FEC or repeated bytes, which form no trains.
2. Pooling at the gateway, with TRAIN_LOSS. 200 quiet terminals behind one policer had sustained 80% loss, and each would have needed half a minute to notice.
3. CONGESTED to the peer, and the removal of the path's losses from the prior. Otherwise each side's estimate restarted the other's copies every 3 s.

## Wrong guesses

| Guess | Result |
|---|---|
| Alerts are too few to matter | Three packets for each client within 100 ms, and copies at a sixteenth of the price, cut the saturated case from 72% goodput to 18%. The commit "Spend redundancy only where it lowers the delay, and tell quiet clients" has that version |
| Commits stalled there for lack of copies on links | Two or three copies gave 48 to 55%, one 68%, and a higher price 80% |
| The price should be the whole queue delay from 20 ms on | 84% in the saturated case. At 50 ms it already cost `machines` 11 to 35 ms, so 160 ms is the compromise |
| A first copy can always leave at once | In a busy stream each message then repeated all earlier ones |
| Replies on peer links can wait for a late acknowledgement, as a gateway's do | 1% fewer datagrams in `machines`. Not committed |
| Votes inside data packets cause most vote replies | Requesting no reply in them saved nothing. One copy of control messages instead of two saved 6 datagrams for each handoff |

## Open

- An order takes 9.3 datagrams at 30% loss; the target is 8. Peer links have about 3.7 of them. FEC across a link's batches could replace their copy.
- A handoff still takes about 25 control datagrams on the client's link, of which 15 are votes.
- `hst_study orders "30% loss, shared CPU 2000"` got worse: p50 100 ms instead of 42. The likely cause is that STATE and votes have at most one copy on a link that has a queue. They could get the quiet budget while a connection is frozen.
- At 30% loss, commits on links whose RTT rises by 20 ms have a p99 of 144 ms instead of 36, because a queue no longer justifies copies. Three copies there cost the saturated case 13 to 20 points of goodput.
- One terminal with 50 orders/s needs up to 10 s to detect its own congestion. Terminals of earlier releases report no trains and ignore CONGESTED, and only lose the prior.
- `FairnessTest.SharesQueuesWithBbrWhicheverStartsFirst` had 0.48 in one of its ten cases at one intermediate commit, against about 1.1 before and after. The competition with BBR probably has a second stable state.
