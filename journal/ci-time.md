# The time and the reliability of CI

## Problem

`.ci/run` took about 50 minutes on 8 cores, so few changes were checked by all of it, and a rare test failure went unnoticed.

## Compile time

| Option, with GCC 12 | Result |
|---|---|
| A precompiled header of the standard library, fmt, Abseil and GoogleMock | Three sample files fell from 5.1, 8.3 and 10.1 s to 4.0, 6.1 and 7.4 s. Parsing was the wrong guess: most time goes to instantiating and optimizing the same templates. Rejected |
| nlohmann/json in that header | 1.2 s more for a file that does not use it |
| `-Og` for the sources of tests | 7.4 to 4.7 s for one file; `-O1` gave 6.4 s. Chosen. The code under test keeps `-O2` |
| Unity batches of 14 files | Chosen. Two names had to change. `fetch_content_test` still compiles each file of the library by itself |

| Stage | Minutes before | After | Means |
|---|---|---|---|
| Build | 6 | 2.6 to 2.9 | Unity batches and `-Og`, not measured apart |
| CTest | 12.7 | 8.5 to 10.7 | Shards; `fetch_content_test` on every core |
| Lint | 10 | 3.1 to 5.1 | clang-tidy reads the unity batches |
| Fuzzers | 3.5 | 1.8 to 2.4 | Unity batches; parallel runs |
| Sanitizers | 17 | 7.3 to 9.7 | Unity batches, Clang and shards |

The aim of 15 minutes was missed. `faults_test` takes 5.5 minutes and stays serial: as three shards it took 2.2, but `CrashMatrix` then missed a phase.

## Intermittent failures

| Runs | Failures |
|---|---|
| Real-process and unit tests, 20 at a time, 4 passes | None |
| The same on 2 cores beside two busy loops, stopped after 400 s | None |
| The same, 12 at a time, 11 passes after a change of elections | `audit_caveats_test`, 6 times |
| The same, 8 passes after its fix | None |
| `faults_test` alone, 17 passes on several commits | None |

`RefusedHandoffsLeaveConnectionsAtTheSource` once counted 9 aborts and no refusal. A refused move is retried after 600 ms, which was the moment at which the terminals
closed. The abort of that retry replaced the refusal in the move's report. The scheduler now keeps the refusal.

`audit_caveats_test` failed because a leader that might lack entries ignored resumes. Nothing renews the copies of a sealed log until it needs a leader, so replacing one
disk after another produced such a leader. It now grants resumes again. Renewing those copies at once would also preserve the record of an earlier resume, and is not built.

With the 1 MB orders of `paused_source`, `paused_source_replicated` missed a phase in 2 of 4 runs and violated no promise, so it keeps its large replies.

## A second search for intermittent failures

Three CI runs in a row then failed, each in another test. We read the tests that use real time, threads or sockets, and repeated them case by case on saturated 8-core machines.
A pass of `faults_test` takes too long to repeat 300 times, so we also compared each expectation with its limit.

| Cause | Evidence | Change |
|---|---|---|
| The index entries that did not fill a block stayed in memory, and Abseil's hash order chose them | `SearchFromLatePositionDoesNotAnswerForEarlierOne` failed once | The newest entries stay |
| A full receive buffer of 16 MiB slid over 32 MiB of pages | `ChainedUploadWithPausedReader` peaked at 86 to 103 MB, against a limit of 100 | A large receive buffer has a quarter of its size as headroom: 70 to 83 MB in 10 runs. It copies up to four times as much; that cost was not measured |
| A stall of 100 ms emptied a handoff phase, and the first logons reached their last phase just before the first fault | `CrashMatrix` failed 4 of 4 runs beside other scenarios and a build. Alone, its smallest count was 4 | RTTs of 100 to 300 ms, and logons from 0 s: 13 of 13 runs passed beside lighter load. The failover scenarios have an extra class at 300 ms |
| About 5 of 10,000 seeds took one transition that `--coverage` requires | An unrelated change left none | The simulator aborts peer links during offers: about 40 times |
| Concurrent tests could take the ports that `hst init` had chosen, or that of a wildcard bind | By reading only | Most tests have their own network namespace, if they run as root |
| RapidCheck chose a new seed | By reading only | CTest sets the seed |
| The fuzzers stopped by time, and compared pointers guide their mutations | By reading only | A fixed number of inputs and fixed addresses. Twelve of 13 gave equal statistics twice; `parameters_fuzzer` did not. On an idle machine, most now try fewer inputs |

| Runs of single cases or small programs | Before | After |
|---|---|---|
| Fault scenarios | 10 of 61 failed, all beside two or three other scenarios and a build | 0 of 89, beside at most one other scenario and a few other tests |
| Other tests | 2 of 8,417; the second was a generator lag with 18 tests at a time | 0 of 19,335, among them 121 audits |
| The index and real-directory cases of `storage_test` | | 0 of 300 passes |
| 400 seeds of each simulator suite, twice | | Equal coverage counts |

On 2 cores that two busy loops shared, every test passed but two scenarios: `UnpacedLossyDrainOfManyGateways` had a generator lag of 144 ms, and `CrashMatrix` exceeded 60 s.
Both passed on 2 cores without the loops. `fetch_content_test` and three simulator suites also ran mostly without them.

These runs do not prove a failure rate below 1%, because each slow test ran only 5 to 40 times. These risks remain:

- A long stall can still empty a phase. Beside another scenario, one count of `CrashMatrix` fell to 1. A fault that waits for the phases would remove that chance, but the proxies apply cuts by the clock.
- `CrashMatrix` takes 51 to 53 s of the fixture's 60. With RTTs of up to 300 ms for the trading class too, it took 54 s, so that was rejected.
- In 60 s from a random seed, `group_log_fuzzer` found that `decode_record` accepts a record whose `begin_offset` exceeds its `end_offset`. Its input has 28 bytes, and those in CI reach 8. It is not fixed. The other fuzzers found nothing.

## The time of `CrashMatrix` outside its scenario

These are single runs, restricted to 2 of 8 cores. Other work kept the load average between 11 and 40 and shared those cores, so the figures are rough.

| Phase | Seconds | Beside two busy loops | Change |
|---|---|---|---|
| Process start | 0.3 | 0.4 | None |
| Node readiness and log groups | 1.5 | 1.6 | None |
| Setup logons | 3.6 | 6.9 | None |
| Reconnects, outstanding orders and closes | 5.1 | 16.4 | The limit on closes in progress grows with the RTT: 4.1 s without the loops |
| Exit of all processes | 0.6 | 0.7 | None |
| Reading the traces and logs | 1.7 | 3.5 | The traces are parsed in parallel, as the logs were; not measured by itself |
| Report | 0.1 | 0.2 | None |

With both changes the test took 48.8 s instead of 52.9 s. **Beside the busy loops it still exceeds 60 s.** Idle waiting was the wrong guess: the run uses about 90 s of CPU time
when it can. With less, the terminals start one handshake per loop iteration, and 2,000 logons were still pending at the end of the scenario.

`hardware_concurrency()` ignores the CPU affinity, so under `taskset` the runner plans for 8 cores and does not lower the nodes' priority. We tried the affinity's core count:

| Beside two busy loops | Plan for 8 cores | Plan for 2 cores |
|---|---|---|
| `UnpacedLossyDrainOfManyGateways`, p99 generator lag | 93 ms | 57 and 79 ms |
| `CrashMatrix` | 69 s and invalid; a timeout | 59 s with an empty phase; a timeout |
| `ChainedUpload` | 3 of 3 passed | 1 of 4 passed; the others had about 6,100 orders/s of the required 7,630 |

It was rejected for the last row. Probably the nodes' lower priority yields to the busy loops as well as to the terminals. A busy machine that really has 2 cores gets the second plan.

## Stages side by side

The build, the lint, the fuzzers and the sanitizers' builds only compute, so they now run together: 280 s on 32 cores. The tests follow on an idle machine, and then the sanitizers' tests.

We also ran `faults_test` as four shards of eight cores each. They passed beside each other. But when a shard ended, CTest started other tests beside the rest, and in a whole run their writes raised a plain sync to 173 ms.
`ChainedUploadWithPausedReader` then had a p99 of 575 ms against its limit of 500. The scenarios therefore run alone again.

## Sanitizer sweeps on five cores

A whole run took 41 minutes, of which the sanitizers' tests had 23. A sweep gave each process 100 seeds, so 500 seeds used five cores. A batch now has at most an eighth of a job's share, and the sweeps run beside the tests.

## The sanitizers beside the builds

The sanitizers' tests had a stage of their own, whose last two minutes used one or two cores. Nearly all of them run in virtual time, so they now follow their build, beside the lint and the fuzzers.
