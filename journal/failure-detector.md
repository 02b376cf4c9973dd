# One failure detector

## Problem

Twelve rules decided whether a peer was silent, and most of them excused one cause of a late answer. None covered a gateway whose packets are dropped ahead of its socket: on 1,000 small machines, 3,538 connections failed over from running nodes.
The [load simulator](load-simulator.md) also showed that the queries of quiet terminals keep such a gateway saturated.

## Design

- **Servers.** `FailureDetector` measures how long answers take, and tolerates four times the recent peak. It does not ask why they are late. Replication and the choice of a target read the link's detector, and the feed has one for each node.
- **Clients.** A client does not learn a tolerance, because at 30% loss a distant client's own peak would exceed its `failover_timeout`. The members decide, and now also say when they have just heard the owner. That reply uses the end offset,
  which a pending answer left at zero, so both releases understand each other. Only the third keepalive raises a suspicion.

Three designs failed on paper. Counting unanswered retransmissions multiplies a reported delay by that count, so a busy owner's failure would be noticed late. Accepting any packet as an answer never suspects an owner that sends but receives nothing,
because the detector would learn its growing backoff. Measuring up to the last read of the socket fails when the process pauses between reading its clock and sending the request, so replication keeps its clock without pauses.

## Results

`hst_load`, 8 seeds for each cell, means. "Before" is fec3e01, whose load control is that of e07677a. "After" adds only the detector and the client's rules. `T` is `--failover-timeout`, and `N` is `--network-cost`.

| A running gateway | Failovers | Goodput in the fault | Datagrams per order |
|---|---|---|---|
| `recovery`, T 0.1 | 0, 0 | 90%, 96% | 7.6, 6.8 |
| `recovery`, N 65 us | 0, 0 | 79%, 83% | 4.6, 4.5 |
| `recovery`, N 65 us, T 0.1 | 49, 21 | 45%, 52% | 6.5, 5.8 |
| `recovery --loss 0.6` | 0, 0 | 85%, 87% | 7.7, 7.7 |
| `venue --burst 8`, T 0.1 | 0, 0 | 99.7%, 99.7% | 12.8, 12.6 |
| `venue --cores 2 --cpu-factor 2.5`, T 0.1 | 0, 0 | 83%, 84% | 5.7, 5.6 |

| A destroyed gateway: `failover_delay` of all terminals, ms | p50 | p99 |
|---|---|---|
| `failover` | 134, 136 | 216, 216 |
| With 30% loss | 290, 289 | 1,134, 1,219 |
| With N 40 us, which is 70% CPU | 215, 202 | 876, 946 |
| With both, and T 0.5 | 1,177, 1,156 | 2,446, 2,752 |

The last three p99 are 7 to 13% worse. Queries paused for up to 2 s in these runs, and the limit is now 1 s. We did not isolate the cause.

On early versions of the new scheduler and timeout, which were worse at saturation, the same change took the third case from 65 failovers to none, the first from 59% to 74% of goodput, and the p99 failover delay at 70% CPU from 5.3 to 3.8 s.

## One lost packet on a slow path

With the final scheduler, and before the new timeout, the third case still had 47 failovers. In the seed that we traced, both queues were full and the link's timeout was 220 ms, so a single lost heartbeat looked like a silence.
The detector now tolerates four timeouts, without their queue delays.

| That change alone, 8 seeds | Before | After |
|---|---|---|
| `recovery`, N 65 us, T 0.1: failovers | 47 | 26 |
| p99 `failover_delay`, ms: clean; 30% loss; 70% CPU | 216; 1,308; 487 | 216; 1,225; 458 |

These failovers come in bursts in a few seeds, so the first row is weak evidence. **The goal of none is missed** for a gateway that its tunnel saturates, with a `failover_timeout` of 100 ms.

## Rules

| Deleted | Cost of that alone |
|---|---|
| The heartbeats' own RTT; samples of received bytes and of the backlog; the allowance for a reported scheduling delay; overload reports; 14 common RTTs as `member_timeout` and for targets; the client's three rules for status queries | Measured only together, above |
| The election backoff | None in 16,000 seeds of four suites. Any packet of a large entry now ends the silence |
| Repair rounds that scale with their reply time | `wide_drain --gateways 200 --cores 2`: 44.2 instead of 40.9 datagrams per order, and 4.17 instead of 4.04 s |
| The startup allowance of 30 ms per node | 320 nodes that start 25 ms apart on the fake network open 4.4 instead of 2.2 links each, once |

| Kept | Why |
|---|---|
| Keepalive intervals | Idle terminals that repeated a keepalive like lost data would send about 16 instead of 4 during a delay of 2 s. That is calculated, not measured |
| The ping after a pause of the input | A client that only receives would notice a dead owner after 5 s instead of 0.3 s (`ClientThatOnlyReceivesNoticesADeadOwnerBeforeItsKeepalive`) |
| The adaptive timeout of a repair's part | It waits for a disk and a transfer, not for a sign of life. With a fixed one, a link that needs 12 s for a part [fills with repetitions](../tests/unit/log_repair/repair_test.cpp) |

**Wrong guess.** We expected much less code. The servers' side shrank, but the detector and the clients' backoff took most of that.
