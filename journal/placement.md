# Placement cost

**Problem.** Every logon, and every connection in a drain or rebalance, needs its account's gateway. Weighted rendezvous hashing scores
every gateway with a logarithm. With 1,000 gateways that costs 22 us, against a budget of 50 us for a whole handoff at 20,000 per second.

CPU time of `Placement::find_gateway` with equal weights: the range of three alternating runs on a busy 8-core virtual machine.

| Gateways | A logarithm for each | Lower bound first |
|---|---|---|
| 100 | 2.4-2.5 us | 0.5-0.6 us |
| 1,000 | 19-23 us | 2.7-3.8 us |
| 10,000 | 191-234 us | 24-32 us |

**Choice.** The score is `-log(1 - u) / weight`, and `u / weight` is a lower bound. A gateway whose bound exceeds the best score so far is
skipped, which leaves about ln(n) logarithms and does not change the result. The same test skips the caller's filter, so a fallback
costs as much as a first choice and needs no sorted list.

**Not built.** A table of virtual slots would make a lookup constant-time, but every node would rebuild it for each drain mark, and a
fallback would still need the scan. At 3 us the lookup is under 1% of the TLS accept that precedes it.
