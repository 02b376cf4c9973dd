# The slowest handoffs of a lossy drain

## Problem

After [the previous changes](heavy-loss.md), `lossy_drain` missed P5 in two of ten runs, and `unpaced_drain` took 10 to 17 s. All figures are from GCC 12 at `-O2` on one 8-vCPU AMD EPYC VM,
one run each unless stated. The VM's speed varied, so a single run shows a mechanism but not a small gain. We split the traces by state and by pair of nodes, and added temporary counters for
sends, loop iterations and queue delays.

## What they waited for in `lossy_drain`

Each row adds to the one before, and each exposed the next.

| Build | p99 duration, s | Observation |
|---|---|---|
| Before, three runs | 0.58, 1.58, 1.21 | In the slower two, the slowest 2% spent 800 and 500 ms in `offering`. In the former, one slow target's handoffs held its credit, and its backlog outlasted the cause |
| A minimum rate for a backlog of offers; slower PREPARE and READY; the VM was slower too | 2.23 | p99 order latency 4.7 s |
| Late clients keep their credit for longer | 8.05 | Two targets ran 33 iterations/s for 7 s. The driver's limit of 3 ms let each read only 256 datagrams, so their sockets dropped 43,000. Commits waited 300 to 800 ms in the socket, and the nodes mostly reported no queue delay. Other nodes spun at 16,000 iterations/s on queries that were held |
| No time limit for reading and sending | 2.40 | Link RTTs of at most 47 ms, and no drop. But the slowest 2% spent 1.8 s in `preparing`: probes got an eighth of a slice |
| A quarter of a slice; a deadline for held queries; fewer status queries | 0.61 | 51 ms in `offering` and 366 ms in `preparing` |

The scenario's 12 nodes open their links at the start, so handshakes played no part. The source's commit took 35 to 81 ms of the slowest handoffs.

The time limit remains for an endpoint that has served a client with a `failover_timeout`. Such a node can still overflow its socket on a shared core.

## `unpaced_drain`

Most of these runs had a shorter `duration`, and those in the first table had counters, and from its second row traces.

| Build | Drain, s | p99 duration, s | Observation |
|---|---|---|---|
| Before | 14.9 | 13.9 | 644 handoffs in the first 3 s. 10,000 more handoffs than connections, mostly from interim gateways |
| Links in advance, the minimum rate and slower repetitions | 14.7 | 12.8 | Nearly all handoffs start at once; 1,197 exceed `vote_timeout` |
| All changes of the table above, and batching terminals | 10.5 | 7.3 | 785 exceed it |
| Repetitions and `vote_timeout` follow the source's whole queue delay | 8.7 | 6.7 | 456 |
| Without batching terminals, and with a busy client's queries as before | 10.4 | 8.8 | |
| Handoffs assume the links' loss; `vote_timeout` follows their RTT | 7.6 | 6.4 | 325 |

A later build had one mechanism switched off at a time:

| Without | Drain, s | p99 duration, s | Handoffs for 20,326 connections |
|---|---|---|---|
| Nothing | 13.1 | 7.3 | 20,398 |
| Links in advance | 8.3 | 7.7 | 25,349 |
| Reading without a time limit | 10.9 | 6.8 | 20,379 |
| The links' loss as the handoff's | 14.3 | 9.2 | 20,513 |

So links in advance save second moves, and neither they nor the reading shorten this drain measurably on 8 cores. In the first row only four handoffs took over 9 s. We suspected dips of the
links' average loss rate, because a link with suspended redundancy reports none. With heavy loss remembered for 10 s, two runs took 7.8 and 8.8 s. We did not confirm that cause.

The minimum rate, the slower repetitions, the bound on a late link's probe interval, the loss estimate of an idle link and the limit of eight copied transmissions were not measured alone.

## The work

| Sends in 12 s of `lossy_drain`, in thousands | Before | After |
|---|---|---|
| PREPARE | 41 | 29 |
| PROBE, and its answer | 44, 33 | 33, 27 |
| READY | 51 | 30 |
| Votes without stream data | 159 | 135 |
| Status queries | 78 | 33 |

That is 12 instead of 16 sends at the client for each handoff. A single handoff without a queue still takes 58 datagrams, of which 36 are the peer link's. Fewer copies there would slow every commit, so we left them.

## Rejected

These were prototypes, and were not committed.

| Option | Result |
|---|---|
| Terminal processes sleep up to 2 ms per iteration on a saturated machine | They need 2.1 instead of 2.6 cores. It changes the load's timing, and `lossy_drain` passes without it |
| Proxies batch for 2 ms instead of 1 | No less CPU time |
| Nodes at the priority of the proxies | The queue forms outside the nodes: p99 duration 10.7 s. The minimum rate kept feeding it, so that rate now ends when the delay is not the target's own |
| A busy client sends one status query per keepalive interval | It noticed a restart after 575 ms, against a tested limit of 415 |
| Copies and doubling intervals for every overdue message on a clean path | The links' loss estimate covers the same case, and leaves clean paths unchanged |

## The benchmark on a large machine

A run on 32 cores had been invalid for an unknown reason. The benchmark's scenario has no expectations, and a violation or a failed connection would have ended the case.
We ran about a quarter of it on 8 cores: 5,422 connections from 8 of 16 gateways.

| Build | Drain, s | p99 generator lag, ms |
|---|---|---|
| Before, with much steal time | 3.35 | 121, invalid |
| Most of the changes above | 2.00 | 102, invalid |
| With pinned proxies and terminals and a lower priority for the nodes; four runs of three builds | 3.73, 2.13, 1.98, 2.43 | 3 to 4 |

So generator lag is the likely reason, and the runner now treats such a host as saturated. The 3.73 s were one handoff, before handoffs assumed the links' loss.

## Results

These are all runs of the unchanged scenario files at `6cf20df`. Each passed, without a failed connection or a lost order.

| Scenario | Drain, s | p99 duration, s |
|---|---|---|
| `lossy_drain` | 8.72, 8.65, 8.85, 8.74, 8.55, 8.39, 8.25, 8.80, 8.55, 9.23 | 0.81, 0.81, 1.04, 0.64, 0.80, 0.58, 0.40, 0.62, 0.62, 0.87 |
| `unpaced_drain` | 8.83, 10.91, 8.37 | 7.11, 8.79, 7.45 |

**Limits.** `unpaced_drain` needs 100,000 sends per second before its drain starts, and the machine manages about 220,000. The 64 nodes then share less than three cores, and each hop waits about 100 ms.
With enough cores, the default pace of 0.6 s and the unluckiest handoff's losses, about 1 s, still exceed the target of 1 s.
