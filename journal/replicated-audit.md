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
| 10 | `hst log --name` calls an intact log damaged after retention | Two causes fixed, found by reading: several segments expired after the last checkpoint, or one expired during the read. It recurred neither with seed 406 nor in the second soak |
| 11 | After retention, the feed blocked while the only node that knew of the expiry was down | Fixed; one repetition of seed 405 passed |
| 12 | A move to a gateway that had just restarted took 5 s | Not seen since peer links open on demand |
| 13 | With the owner destroyed and a corrupt batch on the only other holder, `hst ctl recover` gives a final offset that is too low | Fixed: unknown |
| 14 | A logon fails at once, instead of being retried, while no admission node can commit. Seed 406 had a similar failure with one of them draining | Fixed: the refusal has a retry delay |
| 15 | `hst ctl recover` let an isolated owner continue a log that new voters had sealed. The feed had 2,000 of 1,500 bytes | Fixed: the command refuses |
| 16 | A deposed leader and two voters with empty disks give a final offset of 500 where 1,000 bytes were committed | [Fixed](sealed-logs.md): unknown |
| 17 | After two empty disks, a second election before the seal forgot the loss, and gave 501 for 1,000 | Fixed: unknown |
| 18 | An owner that had missed whole generations called its intact log damaged, and never got them | Fixed: incomplete until the repair |
| 19 | A half-closed connection was not resumed if its fenced owner completed it late | Fixed |
| 20 | After a pause of 37 s, a gateway accepted handoffs for the 2.1 s until it learned of its seal. 15 healthy connections failed, with exact final offsets | Fixed: [the owner commits an entry first](sealed-targets.md) |
| 21 | Stopping members sealed a log during an outage of 6 to 8 s, although other nodes could have joined its group. Connections failed, with exact final offsets | Fixed. It remains a documented limit where no node can join |
| 22 | The feed exited with status 0 without a log that had begun while its third member was down | Fixed where both holders are unreachable. A documented limit where one of them returns with an empty disk |
| 23 | After its owner's restart, a sealed log grants no resume once another member is destroyed, even a drained one. The final offset is exact | A documented limit |
| 24 | After retention had removed offsets 740 to 2,603 of a connection, a new consumer got the later records before the earlier ones | Fixed |
| 25 | One sample of a log's size was 73.25 MiB, against a limit of 72 | **Open** |

## Runs of the first audit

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

## Second audit

Another model audited the replacement of silent owners, standby members, batching, the provisional STATE and direct writes. It read the new source
to select faults, and added 32 scripted cases. Reading predicted findings 15 to 17, and random runs found 18 to 20.

| First attempt | Why it missed |
|---|---|
| Finding 17 from the usual state | The laggard knew of every commit, so the seal left with the first APPEND. It needs an undecided entry |
| Finding 16 among six nodes | The new voters need not be the former members. Among four they are. The case fails only if the third voter leads |
| A write 3 ms before READY | It gave a provisional STATE for 7 of 20 connections. Releasing both from the relay together gave 20 of 20 |
| Destroying drained voters of a dead owner's log | The guess was wrong: the drain waits for the seal |

`can_end_connection`, on which `check_survival` rests, is the same as before b777e35. **One check is looser:** `hst log --name` may fail
for entries that the owner has missed, if they arrive by the end of the run. The loop devices no longer detect a commit without `fdatasync`, because
direct writes reach the image at once: a case passed with 108 syncs omitted.

Runs had 3 or 4 clients and shared 8 cores with other work. Seeds 8101 and 8102 on 0059150 received one unplanned SIGHUP and SIGCONT from their shell's exit,
which also ended the clients of three scripted cases; those passed in their own session.

| Commit | Seed, application, mode | Seconds | Connections | Resumes | Moved | p99 of moves (count) | Reports |
|---|---|---|---|---|---|---|---|
| 0059150 | 8101 `orders`, sequential, loop devices | 120 | 2,614 | 102 | 3,011 | 0.66 s (34) | None |
| 0059150 | 8102 `echo` | 120 | 2,268 | 105 | 1,925 | 1.00 s (9) | 2: finding 18 |
| 0059150 | 8103 `orders`, one copy | 90 | 2,037 | 0 | 1,892 | 0.65 s (23) | None |
| 0059150 | 8104 `echo`, survivable | 120 | 2,312 | 65 | 2,142 | 0.55 s (17) | 7: finding 18 |
| 0059150 | 8105 `orders` | 120 | 2,321 | 92 | 2,166 | 1.17 s (29) | None |
| 7a093f8 | 8102 `echo` | 120 | 3,005 | 96 | 2,848 | 0.42 s (37) | 1: finding 18 before its repair |
| 7a093f8 | 8104 `echo`, survivable | 120 | 2,519 | 71 | 2,305 | 0.37 s (20) | 2 of the same; 2: finding 19 |
| 7a093f8 | 406 `echo` | 240 | 6,247 | 135 | 5,758 | 0.74 s (21) | 1: no quorum |
| bc0e37a | 9201 `orders`, soak | 1,800 | 58,954 | 1,118 | 54,018 | 0.67 s (439) | None |
| bc0e37a | 9201 `echo`, soak | 1,800 | 56,044 | 868 | 51,135 | 0.67 s (218) | 15: finding 20; 12: no quorum |
| bc0e37a | 9203 `orders`, sequential, loop devices | 240 | 5,575 | 148 | 6,258 | 1.10 s (109) | None |
| bc0e37a | 9204 `echo`, survivable | 240 | 5,781 | 48 | 6,141 | 0.28 s (31) | None |
| bc0e37a | 9205 `echo`, one copy | 120 | 3,158 | 0 | 3,181 | 0.37 s (27) | None |
| c2b7c8e | 9311 `echo`, sequential, loop devices | 300 | 7,778 | 257 | 9,197 | 0.61 s (76) | None |
| c2b7c8e | 9312 `orders` | 600 | 14,122 | 332 | 12,607 | 5.05 s (93) | 4: no quorum |
| 3a58637 | 9401 `orders`, sequential, loop devices | 240 | 6,121 | 247 | 7,624 | 0.62 s (114) | None |
| 3a58637 | 9402 `echo` | 240 | 5,960 | 90 | 5,068 | 0.31 s (54) | None |

No random run had a wrong byte or offset. Seed 9312 has too few moves for the P5 check. In its slow move, the target was active after 0.15 s and the client then exited, but the command returned only after its 5 s timeout.

In each *no quorum* report, one member of a group had restarted while another was paused or cut off for over 30 s. That exceeds P6. Nine
`check_end_of_stream` reports are resumes that waited for 32 to 38 s. Two clients used up their 30 s for a resume, and two timed out in a stall.
Four final offsets were unknown, because overlapping faults left their group without a quorum for all but a fraction of a second of the 60 s. The checks stay strict.
Of connections with the same report and time, one or two were traced.

The 78 scripted cases ran twice on bc0e37a, once with loop devices, and once each on c2b7c8e and 3a58637. One of those 312 failed, with finding 16.
`query_after_answer_retention` gave *unknown* on bc0e37a. The fix of finding 17 blocked resumes in most CI runs of `replace_each_disk`, which these two
passes on bc0e37a missed. After c2b7c8e that case passed ten repetitions.

**Memory is not flat.** It rises for about 20 minutes, which fits the filling of three open generations, and then has no clear trend. Ten minutes cannot exclude a slow leak.
Each node kept 14 descriptors. These are the medians of each tenth of the soak, in MiB:

| Node | `orders` | `echo` |
|---|---|---|
| Admission | 17, 23, 28, 26, 31, 44, 45, 51, 46, 44 | 15, 24, 30, 30, 33, 37, 46, 45, 44, 48 |
| Gateway | 17, 20, 19, 31, 40, 43, 39, 40, 29, 34 | 14, 19, 22, 23, 32, 36, 36, 31, 31, 41 |

## Third audit

A third model audited the commit after an outage, the restoration of sealed logs, quorums without an unheard member and lasting revocations. It added 28 scripted cases,
which found 21 to 23. Reading had predicted 21 and 23. The cases of 22 with an empty disk no longer read the feed during the fault, and those of 23 require no resume.

| First attempt at a case for finding 20 | Why it passed without the fix |
|---|---|
| Cut the woken target from its members | It then had no quorum, presumably, which already refused offers |
| Delay the members' packets by 0.5 s | The source had become a voter, and delivered the seal at once |

With a source outside the group, all three cases fail on the second audit's last build and pass now. The case of finding 16 gives *unknown*.
The half-close cases do not show that an END_REQUEST was forwarded, so only the simulation tests cover that.

Runs had 4 clients and the released client, and shared 8 cores with other work, at load averages of up to 44.

| Commit | Seed, application, mode | Seconds | Connections | Resumes | Moved | p99 of moves (count) | Reports |
|---|---|---|---|---|---|---|---|
| f828a5e | 10101 `echo`, survivable | 240 | 5,522 | 57 | 4,959 | 0.58 s (21) | None |
| f828a5e | 10102 `orders`, sequential, loop devices | 240 | 6,055 | 201 | 5,807 | 1.65 s (60) | None |
| f828a5e | 10103 `echo` | 360 | 11,237 | 173 | 11,368 | 0.29 s (57) | None |
| ddef512 | 10301 `echo`, soak | 1,800 | 52,632 | 1,214 | 55,809 | 0.53 s (328) | 10: no quorum |
| ddef512 | 10301 `orders`, soak | 1,800 | 53,242 | 1,047 | 49,533 | 0.54 s (505) | 1: finding 24; 1: a commit after a cut of 32 s |
| ddef512 | 10302 `echo`, sequential, loop devices | 300 | 9,086 | 338 | 10,024 | 0.77 s (51) | 1: finding 25 |
| ddef512 | 10303 `orders`, survivable | 200 | 5,941 | 81 | 5,394 | 0.34 s (38) | None |
| ddef512 | 10304 `orders`, one copy | 150 | 3,984 | 0 | 3,707 | 0.55 s (49) | None |
| ddef512 | 10305 `orders`, sequential, loop devices | 240 | 8,788 | 343 | 11,431 | 0.57 s (165) | None |

The *no quorum* reports are two events, of which three connections were traced. Eight clients timed out while one member was paused for 38 s and the other had restarted. The owner had selected the paused node
3.6 s into its pause, 0.8 s before that restart. Two resumes waited for 33 s, while two members had restarted and the third was cut off.

**Finding 24.** `FeedReader::may_follow_unlinked_entry` ignored an older entry while it waited for the search for an expired log. A scripted test reproduced the wrong order and passes now; the soak's own disks were not read again.
The consumer that followed the feed got every record in order. **Finding 25** was not traced. The log grew by 21 MiB within 2.3 s, just after another node had returned with an old disk,
and had 45 MiB at the end. Repair between two retention passes would explain it.

The 106 scripted cases passed twice on ddef512, once with loop devices, and once on 6ed8e34. `query_after_answer_retention` gave *unknown*. The pass with loop devices hung after 83 cases,
because the recorder's power loss consumes the snapshot that a later stale disk needs. The other 23 ran with a recorder that keeps it.

Memory rises for 15 to 20 minutes. It then falls slightly with `orders`, and gains 3 to 5 MiB with `echo`, which does not exclude a slow leak. Each node kept 14 descriptors.

| Medians of each tenth, MiB | `orders` | `echo` |
|---|---|---|
| Admission | 21, 34, 35, 42, 49, 52, 60, 54, 48, 47 | 22, 24, 29, 33, 40, 46, 43, 43, 45, 49 |
| Gateway | 17, 22, 41, 46, 48, 51, 54, 53, 49, 50 | 13, 17, 21, 26, 31, 37, 37, 40, 38, 42 |

## Review of changed tests, 9127c53 to 3a58637

| Change | As strict as before? |
|---|---|
| `drains.max_duration_s` excludes the copy of the logs | **No.** It has its released meaning again, but six scenarios no longer bound the copy |
| `CommitMarkSharesNextSyncOrGetsItsOwn` waits 5 ms instead of 2 | **No,** by 3 ms. It tests no fault |
| `HandoffCreditTest` uses a delay of 250 ms instead of 100, and a minimum of 125 instead of 13 | It is as exact, but for a policy that tolerates more queueing |
| `hst run` lowers the nodes' priority, pins proxies and terminals, and batches in a saturated proxy | Yes for limits and faults. Saturated runs are not comparable with earlier ones, and fewer setup logons overlap |
| Three cuts in the reduced `LossyDrain` | Yes: more faults and the same limits. The cuts now supply the overtaken votes |
| `paused_source_replicated.toml` | Unchanged |
| `CApiTest` calls `stop_endpoint` | Only in a new test |
| `owner_failures*.toml` kill a gateway at 8 s; `failure_before_seal.toml` is removed; their timeout is 60 s instead of 180 | Stricter: the removed file's faults must now pass |
| `coldwater.toml` | It has more faults and expectations. Its terminals now resume, and `repair_delay` is 15 s |
| The simulator requires the last commit at each decision instead of at STATE | Yes. It catches an early handoff and an early vote to the client at seed 41 |
| The simulator follows delayed batches | Yes. It catches an early ACK at seed 1, and an early reply at seed 101 |
| The venue checker identifies connections by session, and checks admission nodes for convergence | Stricter |
| The models have a provisional state, and any leader may close a generation | Yes: more behaviors, the same assertions, and one more mutant |
| `CommitIntervalDelaysSyncsButNoFlush` is removed | Yes: `BatchingTest` tests the interval where it is now implemented |
| Two patterns of `test-mutations.sh` no longer matched the source | Ported; both are caught |
| Sharding, shared fixtures and `hst report --failed-hosts` | Yes |
