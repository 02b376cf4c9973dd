# Repairs that never ended

Five of 1,000,000 `replication` seeds still reported an under-replicated log 150 s after the last fault. They had three causes.

| Seeds | Cause | Fix |
|---|---|---|
| 3417341, 3450741, 3642271 | A process started while only one other node was usable, and filled its group with a node that had been destroyed long before. After one more restart, the log needed that node's vote | A voter without an original is in no quorum. It never counted towards a majority of originals, so any two quorums still share two nodes |
| 3088569 | On a link of 2 Mbit/s with 30% loss, a repair part took longer than its timeout of 5 s. The sender ignored the late confirmation and queued the part again. This was inferred from the link, not traced; a unit test reproduces it | A late confirmation doubles the timeout. A lost one does not, so a dead target delays the others no longer than before |
| 3046184 | A heartbeat waited behind a snapshot of 239 kB, so its receiver looked silent and was replaced. The new generation sent and repaired another snapshot, without end | A shrinking backlog ends the silence. The run had over 70 member changes, and now has 8 |

For the first cause, a preference for nodes that have ever answered was considered. It cannot fix seed 3417341, whose process had heard from neither candidate.

The timeout was first blamed for both slow links, but seed 3046184 still failed with that fix alone. Seed 3088569 passed with it, and failed again when other messages shifted the
run, until the third fix. The first three seeds were checked with only the first two fixes, which add no message and so keep the faults where they were.
