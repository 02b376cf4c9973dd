# The venue at full size with three copies

[docs/scale.md](../docs/scale.md) has the figures. There were two rehearsals at a tenth of the size, and one full run.

## What the first rehearsal found

It ran commit 0ccb31b, lost no order, and missed six expectations. None of its three defects had appeared on one machine or in the simulator.

| Observation | Cause | After the fix |
|---|---|---|
| During the rebalance, gateways used 9 more cores and 1.5 GiB, terminals 5 more cores, and p99 latency rose to 940 ms | Commits took over 20 ms, so the last packet to each idle client carried STALL. The client extrapolated it, suspected its owner and began a TLS handshake | p99 168 ms |
| 3,804 handoffs aborted, which made the p99 duration infinite | Resumed sessions converged on their dead gateway | 446 aborted, p99 0.98 s |
| Every drain failed after 30 s | Its timeout also applied to copying 300 MB of logs per node | 1.5 s for the moves, 108 s for the copy |

The second rehearsal had these fixes together with other changes, so the last column does not isolate them. The first guesses for the rebalance were
the opening of peer links and repair symbols after tunnel losses. The terminals' CPU time ruled out the links, and the cause was then found by reading.

The failover delay missed its limit by 0.12 s in the second rehearsal. A shorter `failover_timeout` would probably have met it, but the scenario was left as it was.

## What the full run left open

- **Failover delay, 4.6 s at p99.** The ring gives all four nodes of a machine their members on the same two machines. About 2,700 resumes, their orders, the
  snapshots and later the repair then pass through two tunnels, whose threads were already two thirds busy. That is a hypothesis: spreading one machine's members over
  more machines would test it, at the price of more pairs of machines whose loss ends a quorum. The rate-limited logs also show 1,112 resumes that first tried a node that had left the group.
- **P5, 2.8 s.** The rebalance uses nearly every pair of gateways for the first time, so each handoff pays for a mutual TLS handshake: 65 cores, against 4 with links that were open already.
  Whether the rebalance or the lossy drain has the slow handoffs is unknown, because the nodes' result files were not kept.
- **Three drains** reported that their log copy made no progress for 30 s, two of them after the load had ended. No log was under-replicated at the end.
- The history has one range for each connection in each copy of each generation, which made the results 18 times as large as with one copy.
