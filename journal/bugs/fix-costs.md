# What the fixes cost in speed

Each row compares release 2aa85e4 with the named commit on a 32-core AMD EPYC virtual machine. The two builds ran alternately, three times each, with `hst run` and the unchanged
scenario file. All runs are listed. The host had other tenants, so differences within a few percent mean nothing. No run had a violation or a lost order.
The changelog has the costs in availability and formats.

| Scenario and figure | 2aa85e4 | With the fixes | Commit |
|---|---|---|---|
| `unpaced_drain`: p99 handoff duration, s | 2.67, 2.87, 2.77 | 1.52, 0.86, 0.79 | 9d50b0f |
| The drain, s | 7.7, 5.1, 6.5 | 4.5, 3.4, 3.1 | |
| CPU time of the 64 nodes, s | 433, 419, 421 | 456, 450, 462 | |
| `chained_bulk`: orders/s of the bulk connection, of at least 7,630 | 6,647, 6,645, 7,392 | 8,352, 8,332, 8,352 | 34bcfc9 |
| `failover`: p99 failover delay, ms | 193, 203, 193 | 202, 243, 206 | 34bcfc9 |
| CPU time of the nodes, s | 31.2, 32.0, 31.1 | 32.8, 32.4, 32.6 | |
| `paused_source_replicated`: runs that passed | 0 | 3 | c629189 |
| `lossy_drain` on 8 of the cores: p99 handoff duration, s | 4.08, 2.02, 5.03 | 2.89, 1.83, 2.53 | c629189 |
| The drain, s | 13.1, 9.9, 12.2 | 11.6, 10.2, 10.2 | |
| `chained_bulk` and `paused_source_replicated`: runs that passed, of three each | 0 | 6 | ff1b2d7 |
| `market_open`: p99 logon, ms | 642, 650, 650 | 654, 659, 654 | ff1b2d7 |
| `venue`: p99 handoff duration, ms | 814, 772, 793 | 709, 696, 709 | ff1b2d7 |
| `unpaced_drain`: CPU time of the 64 nodes, s. The fixes' p99 was 1.07, 0.75 and 0.73 s, and their drain took 4.0, 4.0 and 3.2 s | 428, 434, 420 | 443, 465, 471 | 80aeff8 |

The first row does not compare like with like: a postponed move [counts from its later request](overloaded-default-drain.md). The second row does.

The nodes use 4 to 12% more CPU time in the drain and about 4% more in the failover. We did not find out which fixes that comes from.

`lossy_drain` still misses its limits on 8 cores, in all three runs. Two runs of the release were invalid because the load generator lagged.
The machine is saturated throughout, and we found no stall. [The redundant copies on peer links](../lossy-drain-copies.md) are the likely reason why it is slower than e07677a.
