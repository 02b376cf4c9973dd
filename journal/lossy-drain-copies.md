# `lossy_drain` misses its limits on 8 cores

**Found by** an independent model that ran the full scenario: p99 handoff duration was 1.7 to 5.0 s at 2aa85e4, and 1.1 to 1.2 s at e07677a. The bug is open.

**Search.** A tenth of the scenario sent 16% more datagrams at 2aa85e4 than at e07677a, which pointed to the [redundancy budget](redundancy-budget.md). We disabled its parts in experimental builds of 96bfb49,
and ran the full scenario on 8 cores of a shared 32-core AMD EPYC virtual machine. The table has p99 handoff duration in seconds. Runs of one series alternated, and a column's positions are the same rounds.

| Copies that remain | First series | Second series | Third series, on a disturbed host |
|---|---|---|---|
| All, at 2aa85e4 | 2.9, 2.2, 1.5 | 0.9, 3.0, 2.2 | 0.9, no result, 4.5 |
| All | 1.6, 11.1, 1.7 | | 11.5, 5.6, 3.7 |
| None | 1.1, no result, 1.1 | | |
| None in packets of their own on peer links | | 0.7, 2.0, 0.7 | 4.7, 2.5, 1.5 |
| None of clients' stream data | | 1.0, 3.0, 1.2 | |
| At most one of each control message | | 5.2, 3.2, 2.5 | |
| Those on peer links only without a reported queue | 7.3, 1.8, 5.3 | | |
| Those on peer links only without a queue in their RTT | | | 1.8 and 6.8, 6.6 and 4.4, 3.8 and 2.4 |

The host took CPU time from the second round of the first series and from most of the third, and many of the slow runs are invalid for generator lag.

**Likely cause.** A peer link sends up to three copies of each batch inside its congestion window, also when the machine is saturated. The runs vary too much to prove it.

**Not adopted.** Removing those copies helped in every round that has both variants, but on 32 cores it raised the scenario's median order latency from 2.6-2.7 ms to 5.8-6.1 ms, in three alternating runs. Other scenarios are not measured.

**Test.** The full scenario, which CI does not run. `ExpectedFailureTest.LossyDrainOnSaturatedCoresMeetsItsLimits` misses the same limits on a simulated saturated core, but does not show that the copies are the cause.
