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

The scenarios require that each fault meets a handoff in each phase. About 25 of those counts average 5 to 10, so a pass can miss one by chance: about 1 in 100, if they are Poisson.
With the 1 MB orders of `paused_source`, `paused_source_replicated` missed a phase in 2 of 4 runs and violated no promise, so it keeps its large replies.
