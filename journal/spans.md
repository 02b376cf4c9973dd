# Repair and retention by records

**Problem.** Each holder ran rounds with the others to learn who had what, to choose copies and to get consent for an expiry. That inference had five known issues, cost time for each log that a node had ever held,
and copied one part of 256 KiB at a time through the target's commits: 76 to 81 MB/s. docs/internals/spans.md has the design that replaces it, and [controller-model.md](controller-model.md) the rules S1 to S6.

## Choices

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What a span is | An index range, held by whoever's chunks cover it | A list of identical files with a hash. Converted directories, transfers and members that leave all give other bounds, and a start would need every chunk's hash |
| Who creates one | Any node that has a chunk without a record | A report at CLOSE. A crash between the two, a conversion and a rollback would each need another path |
| Confirmations | Implicit in a report's version, with a list of missing ranges | One for each span: 700,000 at each start of a term. An empty disk is now about three ranges |
| A drain without a replacement | The role *spare* | S2 alone: no drain in a cluster of three would end, nor one beside an absent holder. Making it a former holder would unlink a copy that an undrain needs |
| The floor | Its own record, at the end of a span | A field of `logs/`, at any chunk: nodes would have to report their oldest chunks. Expired spans are erased, since the floor outranks them |
| Age | From the recording, by the median of the domains' clocks | The owner's times and a holder's file times. Each copy restarted the age, and an owner whose clock was behind needed a second rule |
| Status | Pushed to the holders | A query to the controller. `hst ctl status`, the metrics and the load tests needed no change |

I first noted here that S1 is not enforced. It is, by other means than the span's record: see [verified-marks.md](verified-marks.md).

## Measurements

The host was shared, with load averages of 50 to 125 on 32 cores.

`hst_bench log_growth`, the larger size, with all five processes and the load on four cores. It is **one run**; two more exceeded my limit of 170 s on the busy host, and the release was not run beside it.

| A member with 449 MB, its journal included | Time | Orders' p99 |
|---|---|---|
| Idle | | 165 ms (5 ms at the smaller size, so this is the host) |
| Repair of an erased disk, with the restart | 2.9 s, about 140 MB/s | 48 ms (16 at the smaller size) |
| Drain | 2.2 s, about 185 MB/s | 16 ms (11) |

In other minutes that disk wrote 103 and 120 MB/s with a sync every 512 KiB, as the chunk worker does, and 1,160 to 1,380 MB/s with one sync. So the syncs, which protect the commits, are the likely limit.
**Neither target is shown:** half of the disk's rate, and a p99 that at most doubles. Repeat this on a quiet machine, and then try larger steps for installed files. In virtual time, the fetcher keeps two sources' links over 80% busy (`BothSourcesKeepTheirLinksBusy`).

`SpanKeeper` with 640 nodes and 224,000 spans, in CPU time of `plan_changes()`, one run (`WorkFollowsTheChangesAndNotTheRecords` with `kNodeCount = 640`). The test process, which also has the records, used 400 MB.

| Event | Spans planned | Total, ms | Longest call, ms |
|---|---|---|---|
| Start of a term | 224,000 | 1,458 | 66 |
| A report from every node, without a change | 0 | 0.25 | 0.25 |
| A new span | 2 | 0.34 | 0.27 |
| One span of each log expires | 640 | 18 | 14 |
| A drain | 4,188 | 77 | 27 |

## Does the simulator notice?

Up to 300 seeds of `--suite spans`; a sweep stops after about 20 failures. The unmodified code passed 1,000.

| Deliberate defect | Failed seeds |
|---|---|
| Removal without confirmations | 41 of 61 |
| An outdated report counts | 36 of 58 |
| A merge keeps only the store's roles | 9 of 300 |
| A loss without every holder's report | 20 of 300 |
| The fastest clock decides | 24 of 107 |
| A spare unlinks | 21 of 208 |
| A drain does not wait for the copies | 24 of 112 |
| A report outlasts its subscription | 0; a scripted test fails |
| A loss in an unverified term | 0; a scripted test fails |
| A chunk is unlinked although some entries are kept | 0; a scripted test fails |

## What failed

- **A spare's old report confirmed its promotion,** although its machine had been replaced in between. The simulator found it in 37 of 74 seeds.
- **The lowest recent estimate of the time** was meant to hide a step. One clock that was behind at a term's start then delayed expiry by a whole `log_retention`. The minimum is now kept for each node.
- **A drained machine unlinked its copies** while it was the only second failure domain, and still a member.
- **A clone's link hid the original's reports** for 60 s after the clone had ended.
- **A converted log's spans had no owner,** so a drained owner unlinked its own history.
- **A holder indexed all spans of a log at each change.** The scaling test found it.
- **I assumed that generations are long.** The owner still closed one every 8 MiB, which would have been about 100 records a second at the venue. That CLOSE is gone.

## For the next engineer

- A dead holder's confirmation counts until its link times out, for 6 s.
- The first `log_retention` after an upgrade expires nothing converted, because no second clock vouches for those entries' times.
- Targets are chosen without regard to free space, and one log's spans all go to one node.
- A span whose holder lacked entries when it reported them has too small a size.
- Two different damaged copies of one chunk are not combined.
