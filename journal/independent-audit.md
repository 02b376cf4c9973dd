# Independent audit

## Problem

The model, the simulator and the history checker were written with the implementation, so they can share its wrong assumptions. This
audit was written by a model that read only the promises, `docs/`, the public headers and `--help`. [docs/audit.md](../docs/audit.md)
lists the checks.

## Design

| Question | Choice | Reason |
|---|---|---|
| Client | `hst connect` | It reports the three offsets, and the recorder sees every byte. `hst terminals` verifies itself |
| Which log records belong to a connection | An account for each process; on the bridge, the first 16 bytes | Needs no counter or ID from the client |
| Hitting a handoff with a crash | Dozens of bridge connections on one account, moved continuously | With one connection for each `ctl move` and the bridge moved only now and then, two 20 s runs moved 161 and 15 connections. With a mover for the bridge: 701 and 558 |
| Network faults | `hst proxy` with a generated scenario | It knows nothing of the protocol |
| Soak load | 4 clients and 16 bridge connections for each application | 0.45 core each. 7 clients and 40 connections took one core each |

A wrong guess: random crashes with stale disks would test the final offset. They hardly do, because the client has usually seen a
later log position, which exposes the stale disk by itself. The first version also waited 1.2 s before a restore in place, to stay
inside a documented limit. With 0.5 s of lost acknowledgements before the crash and without that wait, seed 7 found 13 wrong final offsets.

## Findings

| | Finding | Found by | State |
|---|---|---|---|
| 1 | **Wrong final offset** after a log was restored in place within 1 s: 15 bytes logged, `final_offset=10` | A caveat in the docs, then seed 7 | Fixed; the same seed passes. Block-level snapshots remain an assumption of P2 |
| 2 | A signal during the exit of `hst connect` killed it without offsets, after its orders were placed | Seeds 2 to 7; 47 of 150 aimed signals | Fixed: 0 of 150 |
| 3 | A gateway that clients could not hear locked its accounts out: the logon tried no other | Reading the failures of seed 1, which the check excused as a long outage | Fixed: the logon takes 5.5 s |
| 4 | SIGTERM with no other gateway closed live connections and exited with status 0 | A gap in the docs | Fixed: status 1 |
| 5 | A full stderr pipe blocked the event loop, so a healthy node's connections timed out | By accident: a probe did not read the bridge's stderr | Fixed for log lines. The bridge's lines with offsets still block |
| 6 | Memory grew by 2.3 and 2.9 MiB in two of the soak's four long-lived nodes | Soak, seed 3 | Open |
| 7 | A logon that waits for its gateway when its admission node starts to drain fails instead of trying another. No byte is in doubt | Reading the failures of seed 7 | Open |

The growth in finding 6 came in steps, the largest after pauses of 30 s, and was flat between them. After a burst of 200 logons, an idle
admission node stayed at 9.9 MB, and `malloc_trim(0)` reduced it to 2.7 MB (a gateway: 7.6 to 5.3; both start at 2.0). So most of it is
freed memory that the allocator keeps. The check's limit stays at 1 MiB.

Reading the docs also found: no description of the venue protocol; retention defaults that contradicted each other, because a node
deleted its log at 4 GiB although its documented default had no size limit; a node that filled its disk and crashed; a bridge
that only warned about a public address; no way to connect without the key that signs for every account; and no procedure for a leaked
key. Without a shared directory file or etcd, a restarted node still forgets its drain mark.

## Runs

Each row is both applications together, on 8 cores that other work kept at a load average of up to 40. The program changed between rows.

| Seed | Seconds | Liveness timeout | Connections | Final offsets checked | Moved | Violations |
|---|---|---|---|---|---|---|
| 2 | 150 | 30 s | 489 | 77 | 2,595 | 1 of finding 2 |
| 3 | 1,800 | 30 s | 10,834 | 639 | 31,674 | 2 of finding 2, 2 of finding 6 |
| 4 | 100 | 6 s | 1,653 | 142 | 5,214 | 2 of finding 2 |
| 5 | 200 | 5 s | 3,494 | 581 | 13,123 | 2 of finding 2 |
| 6 | 150 | 5 s | 2,574 | 342 | 10,861 | 2 of finding 2 |
| 7 | 150 | 5 s | 2,606 | 343 | 12,664 | 13 of finding 1, 1 of finding 2 |
| 7, after the fixes | 150 | 5 s | 2,314 | 354 | 7,845 | None |
| 8 | 60 | 8 s | 513 | 46 | 1,854 | None |
| 9 | 200 | 5 s | 3,162 | 537 | 9,568 | None |

No run had a lost, duplicated or reordered byte, or two owners. In the soak, descriptors stayed at 11, no log exceeded 20 MiB
(16 MiB of retention and the spare segment), and p99 of `ctl move` among connected parties was 0.88 s and 1.21 s.

A miss: no run met the FIN that a frozen source could lose, which 7e1cbb0 fixes. `check_termination` would report the hang, but a
client's half-close seldom meets a freeze at this load.

Single experiments that passed: four kinds of invalid order behind 3 and 2,000 valid ones at 30% loss (every earlier order logged and
answered, exact final offset); 70 MiB through a blocked stdout with six moves.
