# The venue at full size with three copies

[docs/scale.md](../docs/concepts/scale.md) has the figures. In order, there were two rehearsals at a tenth of the size, one full run, a third rehearsal, the run on 1,000 machines and a fourth rehearsal.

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

## What the full run found

| Miss | Cause | Fix |
|---|---|---|
| Failover delay, 4.6 s at p99 | The ring gave all four nodes of a machine their members on the same two machines, which then served about 2,700 resumes | Each lap of the ring visits the machines with another stride, so eight share them. More pairs of machines now share a group, each for fewer logs |
| 1,112 resumes tried a node that had left the group | After 3 s, the leader gave a dead owner's log its own members, and so removed a working one | The remaining voters stay |
| P5, 2.8 s; the rebalance cost 65 cores and 8 GiB | `Server::get_sessions()` logged the state of every session, and the load test's rebalance called it 20 times a second | It returns constant sessions and logs nothing |
| Three drains made "no progress" with their log copy | Found by reading: a copy on another draining node counted as present, and a sender served its logs in a fixed order | Only serving holders count, and the logs take turns |

**Wrong guess.** We blamed the 65 cores on first contacts, since the rebalance used nearly every pair of gateways for the first time. But 13 ms and 160 kB per handoff were too much for TLS,
and six gateways with open links grew almost as fast as sixty. One log segment then had 48,000 account names in it.

| At a tenth | Before | Third rehearsal, with the four fixes | Fourth |
|---|---|---|---|
| p99 failover delay | 1.12 s | 0.83 s | 1.01 s |
| Copying the drained logs | 108 s | 70 s | 61 s |
| Under-replicated logs at the end | 6 | 27, with 10 s of linger | 0, with 90 s |

Each of the last two missed one expectation, and a different one. The fixes were not measured apart. In the fourth, only retail terminals, whose RTT is up to 60 ms, exceeded 1 s; half of that second is their timeout.
The full size was not repeated. With three copies, its history has one range for each connection in each copy of each generation, which makes the results 18 times as large as with one.

## Choosing the rate for 1,000 machines

On 25 machines with one vCPU, which is a fortieth of the size, a ramp carried the equivalent of 2,600,000 orders/s at a p99 of 134 ms. The gateways' CPU time did not grow with the rate, because their batches did.
An admission node managed only 180 logons/s there, so those machines got a second vCPU. At 2,000,000, a lossy drain took 2.6 s and a lost machine cost 7 s at p99, and the latency was normal a few seconds after each.

That rehearsal was too optimistic. Among 600 gateways some are much busier than the mean, and with 15 none was busy enough to stay behind. On one that did, the tunnel, the kernel and other tenants took over 80% of the vCPU,
and the node's own share fell from 14% to 8% while its backlog grew. The proxies dropped 6.2 million datagrams. Its members elected another leader, and 663 of its clients failed over, presumably to nodes that had no spare time either.
We did not find out which packets kept those machines saturated. Half of the rate would probably have passed the drain, but was not run.
