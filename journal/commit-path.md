# The cost of a commit with three copies

## Problem

One core carries about 20,000 orders/s with all three copies, and a minimal replicated echo carries 90,000. The target is 45,000.

## What has changed

| Change | Effect |
|---|---|
| [Batching by load](delay-signal.md#batching-by-load) instead of by client RTT | Lower latency for a lone order, and more commits |
| A 4 KiB block for each commit, so that a torn write cannot damage saved orders | Eight times the bytes for a small commit, until [compaction](compaction.md) |

They were measured only together, and with the other changes since e07677a. At 3,333 orders/s, the p99 excess latency fell from 3.4 to 2.5 ms, and CPU time per order rose from 145 to 232 µs.
`order_rate_log` fell from 21,700 to 17,100 orders/s. **Neither a faster commit nor a cheaper one has been built yet.**

## Where the time goes

One profile of `order_rate_log`, before batching by load, on a shared VM:

| Part | Share |
|---|---|
| The loop, in the kernel | 45%, of which `sendmmsg` has 31 |
| The loop, in user space | 28%. The largest function of replication, the row lookup, has 1.5 |
| The log's threads | 27%, of which `pwrite` has 9.5 and `fdatasync` 7.5 |

## Ways to start a sync

One durable 4 KiB `O_DIRECT` write from an epoll loop, in three alternating runs of a small program on the same VM. The kernel threads' time is that of the whole machine.

| Design | p50, µs | Process CPU, µs | Kernel threads, µs | Context switches |
|---|---|---|---|---|
| A thread with `pwrite` and `fdatasync` (in use) | 704-1,080 | 320-462 | 40-51 | 5.3 |
| A thread with `RWF_DSYNC` | 681-895 | 317-399 | 43-48 | 5.3 |
| io_uring, a linked write and fsync | 871-973 | 413-465 | 51-54 | 5.3 |
| io_uring, one write with `RWF_DSYNC` | 416-506 | 139-164 | 125-142 | 2.0 |
| Inline | 573-640 | 209-226 | 47-51 | 3.2 |

The single io_uring write is the design to try next. Whether it flushes the device's cache was not checked.
