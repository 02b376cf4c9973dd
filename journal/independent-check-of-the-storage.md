# An independent check of the new storage

The journal, chunks, checkpoints, the records of logs and spans, and the converter replaced the storage layer in one day. A model that had written none of it tested real processes against the documents.
It extends the [check of the controller](independent-check-of-the-redesign.md).

## Method

A driver ran 5 to 9 nodes on 3 to 7 machines, which were addresses in one network namespace. Eleven terminals, 40% of them the release's `hst connect`, placed a few hundred orders per second, most of them on two accounts.
An operator moved and disconnected accounts. Two consumers followed the feed from cursors and restarted every few seconds, and new ones read it whole.
Journal files and chunks were mostly 64 KiB and `repair_delay` was 3 s, so that passes, reuse, spans and repair were constant. The next disk fault came as soon as `under_replicated_count` was 0, which tests that figure too.

| Promise | Check |
|---|---|
| P1, P2, P4 | Each connection's saved orders are a prefix of its input, and match its exit status and its saved, sent and final offsets. No final offset is unknown |
| P3, P7 | Each reply of `counter` is the order's index in the feed, and the last one is the feed's count. A patched account added 50 to 300 KB to its state, and verified them at each restore |
| P6 | The above, after every fault within its limits |
| Feed | Offsets are contiguous. Consumers with cursors get the same as a new one. `hst log --name` prints nothing else, and everything if its status is 0 |
| Session events | One start before the first record, and one end after the last, with its offset |
| Repair | The file names show `replica_count` machines for each entry above a floor, and no range is reported as lost |
| No crash, stall or leak | No process exits by itself, the status is clean within 60 s, and every account trades at the end. Memory and descriptors were sampled, but runs of two minutes show only a fast leak |

The faults were kills, SIGTERM, pauses, duty-cycled pauses, cuts in one or both directions, packet loss, old and empty disks, flipped, zeroed, truncated and deleted files, full and frozen ext4 loop devices, power losses that drop unsynced writes,
kills of everything with one bad disk, drains, removals, and those of one SQLite controller or three on etcd. Some runs killed and paused other processes during each fault. Most ran on tmpfs, because the shared disk left time for only three faults per run.

Three smaller drivers tested what the first cannot.

| Driver | Check |
|---|---|
| Beyond P6: up to four bad disks, or the only copy | The feed has every acknowledged order or exits with status 1. A final offset is exact or unknown |
| Upgrade after removals, drains and retention, with a bad disk or a higher `replica_count` | Orders, accounts and the release's cursor continue, also through two further empty disks |
| Scripted cases | A restored backup, a conversion without space, a start on a full disk, an idle cursor, deleted chunks |

The first driver also upgraded under load from 2217f52b, and killed nodes during their conversion.

## Counts

| Driver | Runs | Details |
|---|---|---|
| Random faults | 49 | 1,700,443 orders in 22,252 sessions, 521 faults, 279 damaged files. Nine were upgrades, with 166 kills before a node's segments were gone |
| The same on the last commit, "Record that the ejection test has its workload again" | 7 | 279,568 orders, 115 faults |
| Beyond P6 | 64 | |
| Upgrade with a history | 35 | 1,120 orders each. Four lost orders before the upgrade, because the script removed the release's only copy; the old cursor reported that |
| Reproductions of fixed feed and storage bugs | 38 of 40 passed | One needs faketime, and one no longer fills a disk. Three needed a controller or other sizes beyond the common change. Those that compile a program or need etcd were left out |

Most runs used earlier commits of the same day. Aborted runs are not counted: seven that traced the crash, and one that gave the only copy an old disk by mistake.

## Findings

| Finding | Found by | State |
|---|---|---|
| The controller wrote to a freed link after any node's restart, and crashed in 4 of 5 runs. A merge had dropped one call | The first runs | Fixed, with `NodeWhoseLinkHasEndedGetsNoFurtherKeys` |
| Chunks that were deleted under a running node stayed counted until the daily scrub. Deleting them on four nodes, 25 s apart, lost 400 of 500 orders while `under_replicated_count` was 0 | A scripted case | Fixed: the scrubber lists the directory. Repair then took 2 to 5 s |
| With one copy and deleted journal files, the feed omitted 35 acknowledged orders and exited with status 0 | Beyond P6, 1 of 36 runs | Fixed: it blocks |
| A log's record named the repeated seal of a MOVE as its end. Once the log had expired, every new consumer blocked | Retention | Fixed |
| A consumer that had read every record reported a loss once an idle log's MARK had expired | The upgrade with retention | Fixed: members report their applied position |
| A converted log's span had no owner, so a drained owner unlinked its own history, and `hst log --name` omitted it with status 0 | The upgrade with one copy | Fixed |
| A restarted member of a moved, sealed log wrote a chunk behind the seal | The count of copies | No wrong answer was seen. The feed accepts a floor beyond the end |
| A failed journal was never logged, in the release either | A full disk | Fixed |
| With 2 KB orders, states of 500 KB and saturated cores, the repair of one chunk of 5 MB took 55 s, and a consumer fell 65 s behind. Repair and two readers of a backlog probably shared the floor of background traffic, 500 kB/s, which was below the order rate | One run | Open |

No fault within P6 lost, repeated or reordered an order, or gave a wrong offset, state or session event.

The deleted chunks and the idle cursor were [both](bugs/deleted-segments.md) [bugs](bugs/feed-idle-cursor.md) of the segments that had been fixed before. The new mechanism's tests passed:
one waited a day, and the other put a selected record right behind the gap. After a replacement, run the old reproductions first.

## Wrong guesses

- Repairs of 30 to 50 s were the host's: its load average was 60 to 130. On tmpfs they mostly took under 10 s. One of 54 s was an operator loop that kept draining a node.
- With `log_retention = "20s"`, retention overtook consumers that a stopped controller had delayed. The feed reported that correctly.
- A node whose journal has met a full disk stays `disk_failed` until its restart, as the manual says.
- Three late runs counted too few copies. A member ends its chunk early to free journal files, while the others still have those entries in their open chunks and journals. Their later chunks had them, as far as the runs lasted.
- A random fault that restarts its node afterwards hides a missing detection at run time. That is why the first driver missed the deleted chunks.

## Not covered

High order rates, clock steps, archives, edges, soaks and sanitizers. Valgrind 3.19 does not know `epoll_pwait2`, so the crash was traced with gdb and `MALLOC_PERTURB_`.
