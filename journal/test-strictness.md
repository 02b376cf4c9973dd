# Strictness of the tests since 9cff477

A fault test keeps its limits, timing, workload and seeds, and a wrong test is replaced by one as strict. Several changes had
weakened a test or had no review. A model that wrote none of them compared the tests, scenarios and audit with 9cff477.
Where a limit in real time could fail by chance, the restored check runs in virtual time.

## Verdicts

| Change | Verdict | Reason or replacement |
|---|---|---|
| `MemoryDoesNotGrowWithOwnerships` was paced | Reverted, after a product fix | The released `commit()` wrote the index itself, but `flush_records()` did not wait for the index worker. With 300 ms added to each index write, the released test failed 5 of 5 runs, with 4.7 MB of growth. `flush_records()` now waits, and the test passes with that delay. `submit_batch()` must not wait, so there the index grows while its worker is stalled |
| `PauseAndReadRateLimitDelayOrdersFairly` counts 110 orders instead of 100 | Right | Both counts are the most that the limiter admits before 500 ms. The pause was part of the limiter and discarded its burst of 20 ms; now it belongs to a session. Discarding the burst in `resume_input()` would keep an application that pauses for each order below its limit. `ReadRateLimitTest` checks the exact count in each millisecond |
| `StoppingMemberFirstSealsTheLogOfADeadOwner` allows 33 s instead of 3 | Right | Members cannot distinguish a crash from a pause, so a seal after 3 s would end the connections of a paused owner. The 3 s apply again to an owner whose connections are fenced, in `StoppingMemberSealsEarlyIfTheDeadOwnersConnectionsAreFenced`. With spare nodes the limit is 6 s |
| `drains.max_duration_s` excludes the copy of the logs | Right | That is its released meaning, and the copy grows with the retained logs. `DrainIncludingTheCopyEndsWithinTwoSeconds` applies the strictest scenario limit to a whole drain with 48 MB of records, which takes 0.57 s in virtual time. No scenario limits the copy's duration in real time |
| A commit mark may take 5 ms instead of 2 | Right | The delay must exceed `kMaxCommitInterval`, 4 ms, or a busy owner's marks get syncs of their own. The test now checks both bounds. It was never released and tests no fault |
| `HandoffCreditTest` follows new constants | Right | Its values are still exact, and it was never released. The released P5 limits of the drain scenarios, which judge the policy, are unchanged |
| `paused_source_replicated.toml` has replies of 1 MB instead of such orders | Replaced | With those orders, five reduced runs had no violation, but in one the pause missed the state `released`. `ReplicatedPauseTest` pauses the source in six states with such orders and the scenario's RTTs, and at every step with small orders |
| The audit lets an owner's missed entries arrive by the end | Right | A commit needs any two members, so the owner's disk may lag. Only that message is excused, only with three copies, and the repair must end within 60 s. The feed must still have every record |
| b777e35 weakened `check_survival` | Already restored | `can_end_connection` equals its version before b777e35, which is stricter than the release. The plans of the audit's default seed in CI have no long pause, so they cannot give the false report that b777e35 excused |

## Other differences

No released scenario has a looser expectation. These differences remain:

| Difference | Verdict |
|---|---|
| With three copies, the audit allows one more segment, three times the retention size and 24 MiB more memory growth. It also excuses any exit status 1 of `hst log --name` on a node that was killed | **Weaker** than with one copy, whose limits are unchanged. The soak cannot detect a leak below 25 MiB |
| `ConnectionSurvivesTheSourceOnceStateHasLeft` requires survival from the last commit instead of from the freeze | Right: a handoff cannot commit before its records |
| The released scripted simulations run with one copy | The `replication` suite covers three copies with random faults. Pauses of the target and the client at every step also passed once with three copies; only the source's is kept, for CI time |
| The simulator draws sync stalls and more settings | The same seeds give other runs, with more kinds of fault. Each released mutant still has a counterpart |
| The tests of the source's window and of the batch callback's commit are removed | Their mechanisms are gone. `HandoffCreditTest`, `PacingTest` and the `calls` suite test the replacements |
| `OutputIsExactWhenTheStateMovesAfterEveryTurn` became a test with real handoffs | It has the same orders and covers more code, but requires only 11 moves |
| `DirectoryTest` waits for `drained`, and `MonitoringTest` accepts more than one sync | Right: a drain copies logs, and a node also syncs for its groups |

## Changes from 121a16d to 6d2d442

| Change | As strict as before? |
|---|---|
| The reduced `CrashMatrix` has RTTs of 100 to 300 ms instead of 100 for servers and arriving terminals, and its logons start 1 s earlier | Yes. Its faults, their times and its expectations are the same. A stall of the machine could leave a phase without a handoff, and more handoffs are now in progress |
| The reduced owner and group scenarios have another class, with an RTT of 300 ms | Yes for the limits. That class has no loss on its own link, and its handoffs can satisfy the phase counts |
| CTest gives RapidCheck a fixed seed, and each fuzzer runs a fixed number of inputs | The checks are the same, but repeated runs no longer try new inputs |
| `BusyConnectionMovesWithoutARetransmissionDelay` waits for the previous handoff | Yes. All five handoffs must still finish, with the same seed and limits |
| The audit names the clients that must complete in each scripted case | Yes for the existing cases. Two new cases exempt the resume after a sealed log has lost a member, which is a documented limit |
