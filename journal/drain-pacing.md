# The pace of a drain

## Problem

A default drain started all its moves within 0.6 s. Its connections trade while they wait, so that gained nothing, and built queues at the terminals and in the network. The source slowed down only for a queue of its own.

## Design

A drain takes 3 s, or less at 200 moves per second. It pauses while 1/32 of its moves, and at least 16, are in progress. By Little's law that happens once a move takes about 100 ms for each 30 ms of its client's RTT, wherever the delay is.
So it needs no new signal. A pause shifts the remaining schedule, because catching up would renew the overload. The last move starts within 5 s.

**What `handoffs.duration_ms` counts.** It still runs from the scheduled request to the confirmation. Before, all moves of a default drain were requested at the command, or when a postponement ended, so it included up to 0.6 s of waiting for a turn.
Now each move has its own scheduled time, which a pause shifts, and that wait counts only in the drain's duration. A late event loop, a link's handshake, credit and retries still count. Durations before and after are therefore not comparable. Delays are.

| `hst_load drain --gateways 16`, 4 seeds: p99 delay in ms; drain in s | 2 cores | 4 cores |
|---|---|---|
| 0.6 s | 248; 2.6 | 96; 1.7 |
| 3 s, a window of 1/16 | 197; 3.2 | 52; 3.1 |
| 3 s, a window of 1/32 (chosen) | 156; 4.5 | 51; 3.2 |

| A quarter of `unpaced_drain`, real processes, alternately, on a busy host | p99 delay, ms | Drain, s |
|---|---|---|
| 2217f52b | 382, 175, 41 | 1.7, 1.1, 0.7 |
| New, with that day's other changes | 79, 14, 81 | 3.9, 3.1, 4.0 |

The target of 50 ms was met once. In the two other runs, the p99 of all orders was 71 and 73 ms. On 42 machines, with a limit of 6 s, the drain took 5.5 to 6.2 s: their ordinary delay already fills the window.
Its p99 delay was 93 to 294 ms there, against 126 to 149 without the pace, and followed that of all orders. **So the pace showed no gain on separate machines**, where only 3,330 connections moved.

## First contact

`hst_load machines --gateways 2 --spare-gateways 398 --machine-cost 0.000003`, 4 seeds, each change by itself. The variants are in the commit "Try three ways to make a drain's first contacts cheaper".

| Variant | Drain, s | p50 and p99 duration, ms | Handoffs |
|---|---|---|---|
| Links on demand | 4.10 | 145, 345 | 1,334 |
| Links 300 ms ahead (chosen) | 3.77 | 130, 334 | 1,334 |
| The same, starting with 8 handshakes instead of 2 | 3.77 | 129, 316 | 1,334 |
| At most 16 targets | 3.74 | 131, 318 | 1,407 by the drain's end; most others would move again later |
| One copy of each handshake flight under loss (also chosen) | 3.96 | 140, 343 | 1,334 |

The p99 delay was 53 to 62 ms in all. Once the drain is paced, a first contact costs little. Beside the links that open ahead, the copy saves 3% of the p99 duration.

A gateway with many sessions used to open all its links in the background. Without that, a drain of 20 among 40 gateways has a p99 delay of 52 instead of 71 ms and a p99 duration of 373 instead of 211 ms, in two seeds. We removed it.

## Targets that lag

At full size, all 31 drains ended after 9.1 to 9.7 s. That looked like the pace's limit plus a timeout. But it was the moment when one machine caught up whose commits had been 15 s behind, and the rebalance's last moves ended then too.
We infer that each source had a move toward it. A move's first offer now asks the target to refuse while its commits lag by 300 ms.

A target that always refused would block a cluster in which all disks are slow, so later attempts accept any lag. Logons and moves toward an account do too. Moves *from* a lagging gateway still wait for its commits.
This has tests in virtual time, and no measurement at full size yet.
