# One credit for handoffs, and shedding: not adopted

Several rules pace handoffs. "Pace handoffs by one credit, and shed accounts under overload" replaced them by one credit that returns with time, and let an overloaded gateway hand accounts to gateways with room.
That commit's journal entries have the design and the simulated variants. It is reverted, together with "Remove shedding, and open a small cluster's links at the start".

## Results of the first commit

`unpaced_drain.toml` with 16 gateways and 10,880 terminals on 7 or 8 cores, two runs each. The commit also lets the runner count its allowed cores, which changes the processes' priorities,
so **the gain cannot be attributed to the credit**.

| | Drain | p99 `handoff_delay` | p99 generator lag |
|---|---|---|---|
| Before | 5.79, 5.47 s | 1,275, 1,418 ms | 59, 75 ms |
| After | 2.78, 2.67 s | 591, 851 ms | 1 ms |

Shedding did not help `hst_load slow_node`: with and without it, the slow gateway's terminals recovered only after the fault, and the goodput was 80%.

## What is missing

| Failure of the first commit | Cause | State after the second |
|---|---|---|
| `OverloadTest.NodesThatCannotReadTheirSocketsCauseNoFailover`: 5,633 orders wait, against a limit of 20 | Shedding; the test passes with it disabled | Shedding is removed |
| `FaultScenarioTest.PausedSource` and `PausedSourceWithReplication`: handoffs are not in their phases at the pause | Probably the handshakes of links that are no longer opened at the start | Those links are restored; the tests were not repeated |
| `hst_sim --suite accounts --seed 211` does not finish. Two servers exchange large amounts of data over a peer link | Unknown. The seed passes without the commit | Open |
