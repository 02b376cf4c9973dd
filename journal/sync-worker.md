# The sync worker, and one physical log for all groups

**Problem.** The inline sync of [log-sync.md](log-sync.md) stopped the event loop for as long as the disk took. With 100 ms syncs, a rotation
waited for a spare that was written in 256 KiB steps with a sync each: 64 syncs for 16 MiB. Replication adds two more logs per node, and a sync for
each would triple the largest cost of an order. The choices below were made by reasoning and checked by tests; they were not timed one by one.
log-sync.md measured a thread at 89-106 us per order against 81-86 inline, so that was the expected price. It was too low: `order_cpu`
with one copy rose from 99 to 137 us, and the median `handoff_delay` by 0.3 ms, with two more wake-ups for each commit.

## The hand-over

| Option | Result |
|---|---|
| io_uring | No less CPU in total (log-sync.md), and it cannot run on the simulator's disk |
| A task for each batch | An allocation and a wake-up for each submission, and merging needs shared state anyway |
| One queue, one step function (kept) | The first waiting submission is moved and later ones are copied. A busy worker is not woken |

The simulator needed a sync that takes virtual time, without threads. Running a whole commit after a delay would let it include batches that were
submitted during the sync. Running it before the delay would make the batch durable too early for a power loss to remove it. So a step ends after its
write, and the next begins with the sync. The same code runs on a thread, which continues at once.

The spare now keeps twice the active segment's used fraction, writing more per sync when it falls behind. In virtual time, with 300 ms syncs at
2 MB/s, no commit takes more than four sync times.

## Files that lose their name

A lock on the directory keeps a second node out, but not `mv` or `rm`. Checking the link count misses a renamed directory, and a periodic check
acknowledges orders until it runs. So each commit resolves the segment's path after its sync, with one `statx`. It requests only the inode.

## Readers and unsynced bytes

| Option | Result |
|---|---|
| A marker in the next batch | The last acknowledged batch stays invisible on an idle log |
| A small file with the committed position | A second dirty page for each commit, and it is stale after a crash |
| The reader syncs before it reads | It hangs with the writer's disk. Kept for a dead writer |
| The writer locks the unsynced end of the segment (kept) | One `fcntl` for each commit, and it vanishes with the process |

The restore heuristics (file identity, change times) stay. Without them a log with one copy would give a final offset that is too low after a restore.

## The catalog

A file for each log would make reading and copying trivial, but needs a sync for each. With one physical log, something must say where each log's
entries are. A scan of all segments at start is unbounded, because nothing expires by default. A summary file for each segment is a second thing that
can be stale. So the first batch of each segment has a checkpoint, and recovery reads only that batch of an old segment.

Two mistakes, both found by the retention test. A checkpoint listed extents whose segment had expired since, and applying it brought them back.
Removing them from the pending list was not enough, because retention also runs between a checkpoint's encoding and its sync. The catalog now ignores
extents below the last expired segment.

## Repair

The unit tests' network hid two faults that the simulator found. Repair split a large entry into fragments and sent them at once; the peer link's
backlog limit dropped the last ones, so an entry above 1.1 MiB was never copied. The link already fragments, so that code is gone. And a member's
restart started a round before the owner had closed the generation, so the missing copy went unreported for the 10 s until the next round. Ranges that
close soon after a change now start a round, and count as under-replicated until it ends.

After a kill with disk deletion, repair took either about 1 s or 6-7 s. Replication dropped repair messages while a link's backlog exceeded 1 MiB, which
the new member's catch-up causes once the open generation is that large, and the sender then waited for its 5 s timeout. A trace of 8 kills showed 6
dropped copies and 5 timeouts. The sender has only one part outstanding, so the limit was removed. The 1 s was the fixed interval between rounds, which
now grows from 50 ms after a change.
Frequent rounds then made a kill usually hit one, which waited 2 s for the dead process, so a change now restarts the round.
