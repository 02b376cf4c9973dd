# Audit of replication

## Problem

The [earlier audit](independent-audit.md) read each gateway's own log and damaged several disks at once. Neither fits three copies, and its
random faults had missed every wrong offset of the single copy. A model that wrote none of the transport, server or storage code extended
it from the documents. It read implementation source to explain findings and to review tests, and added `hst log --hex`.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What counts as logged? | The followed feed. Own logs only name the owner of an epoch | Own logs can lack commits. The lines of one feed run cannot be matched with `--raw` of another |
| How does a run stay within P6? | A disk fault needs `under_replicated_count` 0 since the last one | That alone left 2 disk faults in 200 s of concurrent faults, so the sequential plan was added |
| How is power lost? | Copy the image of a loop device after SIGKILL | SIGKILL alone keeps the page cache. With `fsync` and `fdatasync` preloaded as no-ops, the loop devices gave the expected violations |
| How is a wrong offset provoked? | Commit on two disks, withhold the acknowledgement, then apply a documented limit | No random run produced findings 1 to 3 or 13 |

Two limits are looser with three copies. The log may have one more segment (finding 7), and memory may grow by three open generations, which
is 25 MiB instead of 1 MiB. Both follow the documents, but were set after runs had exceeded the one-copy limits.

## Findings

| | Finding | State |
|---|---|---|
| 1 | The feed exited with status 0 without committed records, when a bad disk and a lagging member were the only ones running | Fixed |
| 2 | `hst ctl recover` during a partition forked a live log, and lost acknowledged bytes | Fixed |
| 3 | Two empty disks gave a final offset that was too low | Fixed: unknown |
| 4 | Logons with `--resume` failed at 30% loss without a node fault | Fixed |
| 5 | Two of three nodes took each other's quorum by starting new logs in turn | Fixed |
| 6 | After retention, a new consumer got a connection's records out of order | Fixed |
| 7 | A log exceeds its retention size by up to two segments | Accepted: an open generation holds one back |
| 8 | SIGTERM of a member sealed a paused owner's log and ended its connections | Fixed |
| 9 | `hst ctl recover` did nothing for a live log without a quorum, whose owner still took resumes | Fixed |
| 10 | `hst log --name` calls an intact log damaged after retention | Two causes fixed, found by reading: several segments expired after the last checkpoint, or one expired during the read. Seed 406 was not repeated |
| 11 | After retention, the feed blocked while the only node that knew of the expiry was down | Fixed; one repetition of seed 405 passed |
| 12 | A move to a gateway that had just restarted took 5 s | Not seen since peer links open on demand |
| 13 | With the owner destroyed and a corrupt batch on the only other holder, `hst ctl recover` gives a final offset that is too low | **Open**; beyond P6, but detectable |
| 14 | A logon fails at once, instead of being retried, while no admission node can commit. Seed 406 had a similar failure with one of them draining | Fixed: the refusal has a retry delay |

## Final runs

All used g++ release builds, 4 clients and the released client (except with one copy), with up to three runs on 8 cores.

| Commit | Seed, application, mode | Seconds | Connections | Final offsets | Resumes | Moved | p99 of moves | Violations |
|---|---|---|---|---|---|---|---|---|
| 594dc4f | 501 `echo` | 1,800 | 51,361 | 1,352 | 1,144 | 51,289 | 0.81 s | None |
| 594dc4f | 503 `orders`, sequential, loop devices | 360 | 13,955 | 826 | 412 | 18,225 | 0.67 s | None |
| 594dc4f | 504 `echo`, survivable | 300 | 10,287 | 32 | 135 | 9,188 | 0.66 s | None |
| 594dc4f | 505 `orders`, one copy | 200 | 8,864 | 515 | 0 | 10,457 | 0.30 s | None |
| 88a23c8 | 405 `orders`, sequential, loop devices | 300 | 10,319 | 758 | 338 | 12,446 | 0.79 s | None |
| 88a23c8 | 603 `echo`, sequential, loop devices | 240 | 9,034 | 495 | 332 | 11,640 | 1.20 s | None |
| 88a23c8 | 406 `echo` | 240 | 6,297 | 496 | 298 | 5,680 | 1.07 s | Findings 10 and 14 |
| 88a23c8 | 404 `echo`, survivable | 200 | 5,801 | 30 | 107 | 5,583 | 0.73 s | None |

On both commits, 45 of 46 scripted cases passed; the other is finding 13.

**Two `orders` runs aborted and were not repeated:** the soak after 15 minutes, and seed 601 after 4. A logon was refused so quickly that the
recorder's `connect()` saw the reset. In the soak, the recorder had drained both admission nodes, because drains now outlast their plan.
Both defects of the recorder are fixed. The partial soak has no wrong byte or offset in 27,492 connections. Two connections of seed 601 ended
after the feed's last read; their last bytes were found in three segment files.

The partial soak also shows the cost of reverting b777e35: `check_survival` reported one connection whose owner was cut off for 32.7 s, and
then committed an order from the start of the cut. Its final offset was exact. The check stays strict, so such a report needs a diagnosis.

In the `echo` soak, the long-lived admission node's median memory rose from 36 to 55 MiB and the gateway's from 27 to 35 MiB. That is within
the limit, but did not exclude a leak. Three `Server`s then ran for 70 virtual minutes at the soak's 28 logons/s, and a forked copy measured what each object freed.
The admission node's `Server` stayed at 0.41 MiB through 117,740 logons. Its `ReplicatedLog` grew to 26 MiB in 30 minutes, while three open generations
filled, and then stayed between 23 and 28 MiB. The soak had ended just as the first generation closed. This run did not cover `src/runtime`.

On 9f50ace the scripted cases gave the same result. A 60 s run of seed 701 had one `check_survival` report that was not diagnosed: a client
gave up on a stall of one liveness timeout about 0.1 s after its owner had resumed committing. Its final offset was exact.
