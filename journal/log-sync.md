# Inline or pipelined sync, prewritten segments, and when to commit

The inline sync chosen here was later replaced: see [sync-worker.md](sync-worker.md). Direct writes and the default interval changed with three copies: see [commit-batching.md](commit-batching.md).

**Problem.** At 3,333 orders/s a sync covers only 1.3 orders. A gateway spends 95-110 us per order, the same as `raw_udp` with the same log. In
its profile, `fdatasync` is 47%, `sendmmsg` with the wake-up of the local client 27%, `pwrite` 5% and `epoll_pwait2` 5%. The sync's time is
mostly notifying the virtual disk and being rescheduled, twice: for the write and for the flush.

`bench/experiments/log_sync.cpp` in commit a099aad has each design, with Poisson arrivals of 200 bytes. The figures are microseconds, the
range of three runs of 1 s on a 32-core AMD EPYC virtual machine.

| Design at 3,333 orders/s | Process CPU per order | p50 latency | p99 latency | Process CPU at 40,000/s |
|---|---|---|---|---|
| Append, inline | 84-88 | 330-369 | 646-861 | |
| `fallocate`, inline | 63-72 | 225-271 | 471-615 | |
| Prewritten, inline (kept) | 66-69 | 238-254 | 440-520 | 10.3-11.1 |
| Prewritten in 4 KiB writes, to avoid large folios | 63-71 | 235-264 | 465-613 | |
| `O_DIRECT`, inline | 59-66 | 224-243 | 428-459 | 9.6-9.9 |
| `O_DIRECT` and `RWF_DSYNC` in one call | 59-67 | 221-242 | 424-467 | |
| `O_DIRECT`, pipelined on a thread | 77-83 | 249-306 | 511-610 | 14.8-15.3 |
| `O_DIRECT`, pipelined with io_uring | 39-41 | 238-251 | 413-481 | 7.7-8.9 |

## Pipelining

io_uring seemed to save 40%. It only moves the work to kernel threads, which the process's clock does not count:

| Three further runs | Process | Kernel threads | Total |
|---|---|---|---|
| Prewritten, inline | 62-66 | 19-20 | 81-86 |
| `O_DIRECT`, inline | 59-63 | 18-20 | 78-82 |
| Thread | 72-87 | 17-19 | 89-106 |
| io_uring | 35-42 | 43-47 | 77-90 |

The other argument for pipelining is that a handoff's messages would not wait behind a sync. A log on tmpfs bounds that gain from above, because
it also removes the orders' own wait for the disk. `handoff_delay` p50 fell from 2.9 ms to 1.0-1.3 ms, but p99 was 5.2-6.4 ms against 4.6-9.7 ms
(112 handoffs in each of three runs). A pipelined node would also have to hold back each connection's ACK, replies and frozen state until its batch
is durable, where the inline node has one rule: nothing is sent before the commit. So it was not built into the node. On a disk whose sync takes
milliseconds, this choice should be measured again.

## Prewriting and direct writes

Prewriting saves a quarter against appending. `fallocate` does as well on this file system, but its zeros could not tell a torn write from
corruption ([delivery-log.md](delivery-log.md)). In `hst node`, `O_DIRECT` gave 100-101 us per order against 94-103, and it would need a fallback
for 4 KiB sectors.

Prewriting the next segment was suspected of stalling commits. It does not: while segments grew to 64 MiB on one CPU, the slowest of 6,000 commits
took 0.8-1.8 ms (`commit_latency.cpp`). With direct writes it took 1.1-2.2 ms, and with 32 KiB direct chunks and one final sync 0.9-1.1 ms.

## Group commit

Only fewer syncs save much. Sleeping after a commit also merges the wake-ups.

| Shortest time between commits | Orders per sync | Process CPU per order | p50 latency | p99 latency |
|---|---|---|---|---|
| None (default) | 1.3 | 59-66 | 224-243 | 428-459 |
| 0.5 ms | 2.1 | 45-57 | 432-487 | 799-871 |
| 1 ms | 3.7 | 30-31 | 744-765 | 1,324-1,364 |
| 2 ms | 7.0 | 17-21 | 1,284-1,327 | 2,320-2,395 |

In `order_cpu`, 1 ms gave 62-65 us per order against 94-103, and a p99 of 1.6 ms against 0.8-1.1. A terminal at 0.2 ms RTT would notice, and one at
30 ms would not, so `log_commit_interval` is a setting and is zero by default. A node with a handoff in progress does not sleep, or each step of
the cutover would wait.

Loss and queue limits do not change these results, by reasoning: a repeated order is not logged again, and 1 ms is far below the retransmission
timeout of a clean path.
