# Checking replicated logs in scenarios

## Problem

The history check read every disk, including an archive of each destroyed one, so it could not notice that replication had lost a record. It also
assumed one copy of each record. The figures below are from unoptimized builds on an 8-core virtual machine, and show causes, not performance.

## Which copy the check reads

Each machine reduces its logs before the merge, and a reduced range cannot be subtracted from another. Ranges therefore end at generation boundaries.

| Option | Result |
|---|---|
| Take the copy with the widest span of indexes, and compare copies with equal spans | A false `replica_mismatch` and a false lost order. Repair copies only ranges that lack a holder, so one disk had a generation without its entry 3019 |
| Compare copies with the same set of entries, take the largest, and add the union of a machine's disks where they differ | Chosen |

On several machines, a generation that no one machine holds whole would still be reported as lost.

## A clone at the original's address

A paused process keeps its port. The clone therefore listens on another loopback address, and the proxy relays the node's addresses to it.

## What the scenarios found

| Finding | Outcome |
|---|---|
| A drain of two idle nodes took 2.01 s, waiting for repair rounds | Fixed in the repairer |
| After a clone, the original needed 3 s to learn that its log was sealed, and accepted handoffs meanwhile | Fixed in the peer table |
| With a paused reader, a node's peak memory was 97 to 110 MB against a limit of 100 MB, and 62 MB with one copy | A 16 MiB backlog was one batch, queued for each member and the disk. A bound of 4 MiB on uncommitted records gave 88 to 103 MB, and 2 MiB gave 87 to 90 MB on another machine. Halving the generation size did not help |
| `paused_source` met none of its later phases, because STATE waits for a commit across the 300 ms link | It keeps its times with `replica_count = 1`, and `paused_source_replicated` has earlier ones |
| A gateway was killed, and 16 s later one of its members restarted. 10 final offsets stayed unknown | Nobody replaced the members of a dead owner's log. The scenarios were first reordered to avoid that, which was wrong. They have their original order again, since [the log gets new members](orphaned-logs.md) |
| The full `owner_failures_lossy` saturates the machine. Healthy owners are deposed, and commits stall for seconds. Three runs had 41, 604 and 937 unknown final offsets | Open. In the last run, on a busy machine, the disk faults at 18 s and 22 s hit one group before it had changed its members, and the check reported 4,202 lost orders. In the first, a clone's log was never sealed, for an unknown reason |
