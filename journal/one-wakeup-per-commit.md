# One wake-up for each commit

## The problem

At a venue gateway's load, 3,333 orders/s, an order cost 330 us of CPU on three nodes and the kernel's threads. A minimal echo with three durable copies costs 150.
The profile showed 13 system calls and 5 to 7 context switches for each order. The pacer submitted a batch whenever the previous one had committed, so any saving became smaller batches.

## Method

`hst_bench order_profile`, `order_latency` and `order_capacity` are new. They use resumable connections, count kernel threads, and verify every reply and the logs.
The figures are from an otherwise idle virtual machine: 32 cores of an AMD EPYC, Linux 6.18, ext4 on a virtio disk with a write cache, loopback. Each is three alternating runs, and all three are shown.
The same `hst_bench` drove both programs, through `--hst-program`. The release is 2217f52b, which has no `hst controller`, so driving it needs the `hst_bench` of the commit "Add benchmarks of the whole cost of a resumable order".
All figures precede the controller.

## Result

| | Release | Now | Target |
|---|---|---|---|
| 3,333 orders/s for 20 s: us per order | 328, 336, 339 | 175, 188, 219 | 201, which is 0.6 x |
| Its p50, ms | 0.99, 1.11, 1.20 | 1.29, 1.30, 1.39 | 1.5 |
| Its p99, ms | 2.13, 2.28, 2.57 | 2.08, 2.09, 2.23 | |
| Its context switches per order | 6.5 to 7.2 | 2.4 to 2.8 | |
| Its written bytes per order | 9,300 to 10,700 | 5,700 to 5,800 | |
| `handoff_delay`, p99 in ms | 6.6, 8.2, 8.8 | 8.0, 8.1, 8.3 | No worse |
| Its p50 | 3.57, 3.77, 3.95 | 3.75, 3.80, 4.06 | |
| One terminal at 2,000 orders/s, p50 in ms | 0.89, 0.89, 0.93 | 0.76, 0.77, 0.83 | No worse |
| The same with `busy_poll = "5ms"` | | 0.39, 0.45, 1.29 (a) | |
| The same with logs on tmpfs | 0.43, 0.43, 0.44 | 0.36, 0.36, 0.38 | |
| With both | | 0.116, 0.117, 0.155 (a) | 0.12 |
| 50,000 orders/s, 10,000 connections, 10 s: us per order | 34.9, 35.5, 35.7 | 33.8, 34.3, 35.3 | 24 |
| Its p50, ms | 3.4, 3.6, 3.9 | 3.2, 3.7, 4.8 | |
| Its p99, ms | 66, 68, 69 | 54, 63, 68 | 6 |
| Its written bytes per order | 3,750 to 3,800 | 3,710 to 3,730 | 1,800 |
| All copies on one core, trials of 2 s: orders/s at a p99 of 5 ms | 3,500, 9,500, one search timed out | 2,000, 5,550 (a), 9,350 | 45,000 |

(a) The host took CPU time from the machine during this run.

The median meets the first target at 0.56, but the worst run has 0.65, and two shorter comparisons had medians of 0.61 and 0.62. So the result is "about 0.6".
The dense and one-core targets are missed: see [what is left](#what-is-left).

## What each change gains

Runs of 5 s. The commit "Commit from the event loop through io_uring, with variants to compare" has these variants.

| Variant | us per order | p50, ms |
|---|---|---|
| Release | 327, 331, 334 | 0.96 to 1.06 |
| All three changes, with the write issued inline | 183, 189, 195 | 1.29 to 1.34 |
| Without the token bucket | 326, 332, 333 | 0.86 to 1.01 |
| Without the link socket | 211, 213, 227 | 1.29 to 1.34 |
| With the thread instead of the ring | 205, 209, 214 | 1.42 |
| **With a kernel worker issuing the write (chosen)** | 192, 201, 223 | 1.32 to 1.44 |
| Inline, with a token every 1.5 ms instead of 1.25 | 179, 182, 194 | 1.48 to 1.53 |

**The limit on commits is most of the gain, and it costs 0.2 to 0.3 ms at the median.** Without it the other two gain nothing. The ring, in its safe form, gains about 4% and 0.1 ms over the thread, which is within the spread of the runs.

### The token bucket

A plain minimum interval would make a terminal that waits for each reply send once in 1.25 ms, and would delay most Poisson orders at 1,000/s to save a quarter of their commits.
A bucket of 8 tokens delays almost nothing below half of its rate, and is a fixed interval above its rate. A batch takes no token if only one connection is sending. A handoff refills the bucket, because the orders that waited for the cutover follow it.

### The link socket

The prototype connected one socket to each peer. That needs the peers' addresses as the node sees them, which a proxy or a change of the cluster invalidates, a socket for each of 600 nodes, and `SO_REUSEADDR`, which lets a second node bind the port.
The header has no free flag. But the receiver chooses the route, so it gives links the routes 7 modulo 8, and 20 BPF instructions select the socket. The wire format is unchanged.
A link's handshake goes to the same socket, or its first protected packet could overtake its last flight. The link socket is read after the other one, so a query never finds its owner's answer unread.

The first connection ID is derived from both routes, so every simulated history changed. `ResumeQuorumTest.MemberThatHasDetectedItsQuorumLossIsSkipped` passed only for an ID that ranked one particular member first: for the other, its partition also left the dead owner's log without a quorum.
Its fixture now selects a suitable connection. `OverloadTest.NodesThatWaitForACoreNeitherRepeatNorAbortTheirWork` allows 7 datagrams per order, and ten seeds gave 6.9 to 7.1 with either numbering of the routes.

### Why a kernel worker issues the write

io_uring first tries a write inline, with `IOCB_NOWAIT`. But `ext4_dio_write_checks()` calls `file_modified()`, which ignores that flag and takes write access to the inode's block. That waits while the journal is writing the block, and for ever if the disk hangs.
With inline submission, `RingWorkerTest.HangingJournalDoesNotBlockTheLoop` had a thread waiting in `do_get_write_access`. The test passed nevertheless on the only kernel that ran it, 7.3; I did not find out why. So **that test does not protect `IOSQE_ASYNC` on such a kernel**, and the choice rests on ext4's source.

A variant submitted inline only within the same clock tick as the previous write, when no timestamp changes. It measured 188, 189 and 205 us against 189, 205 and 209. It leaves a race with the tick, and gains nothing with a tick of 1 ms.
It is in the commit "Add busy polling, and try inline writes to tmpfs and within one clock tick".

A commit thus still wakes a kernel worker, and a second kernel thread for the flush on a disk with a write cache. The loop wakes three times on the owner and twice on a member.

### What else the ring changes

| Hazard | Answer |
|---|---|
| A killed process releases its directory lock without waiting for an asynchronous write. The batch could land after the next process has recovered and answered a final offset | The write holds its file, and so the segment's lock. Recovery waits for that lock. A trial with a real kill on a hanging device showed all of it: the process ended, the directory was free, one segment stayed locked, and the record appeared later. The test holds such a lock itself |
| The check of the segment's name and its lock run on the loop | An open file pins its path in the kernel's cache. Only ext4, XFS and tmpfs qualify, because on NFS or FUSE both are requests. No test ran on XFS |
| Closing and syncing files at a rotation, and large batches | The step asks for the thread, and the next durable write returns it to the loop |
| A short write, `EAGAIN`, or no kernel worker (`ECANCELED`) | The thread repeats the batch. No test reaches this |
| After a stall, a tick can precede the completion, so a finished commit looks as if it hung | `SyncMonitor` restarts its timeout after a gap between ticks |
| Decorators expect to see each sync | They do: a decorated file has no direct descriptor. `intercept_syncs()` can offer one while it is inactive, so scenarios use the ring except during `slow_disk` |

Without `RWF_DSYNC`, `CommitsSurviveAPowerLoss` and `EveryCommitFlushesTheDeviceCache` fail. The audit with `--block-devices` and three copies ran for 60 s without a violation.
With one copy it reports final offsets that are too low, as it did in three of three runs of the release: its stale disks are block-level snapshots, which one copy cannot detect.

## Polling

Polling alone gave 0.21 to 0.22 ms on tmpfs, because the log's thread still had to wake. Writing from the loop alone gave 0.34, and both 0.10 to 0.16.
The first version did not yield. On a disk it doubled the latency, to 1.0 to 1.5 ms, because the kernel worker shared the node's one core. `busy_poll` is off by default: each busy node takes a whole core.

## LTO is not used

| us per order | `-O2` | With `CMAKE_INTERPROCEDURAL_OPTIMIZATION` |
|---|---|---|
| 3,333 orders/s | 189, 205, 209 | 197, 198, 213 |
| 50,000 orders/s | 33.8, 34.3, 35.3 | 32.9, 34.2, 34.4 |

Neither gain exceeds the spread. The unity build already inlines within a layer, and HST's own code is only 28% of the profile. The prototype's 7% came with `-O3` and PGO, which I did not measure.
One dense run with LTO had a p99 of 497 ms; the owner's core is 90% busy there, so any disturbance builds a backlog. Measure again when compaction and snapshots are gone.

## What is left

| Load | Where the time goes, from `perf` on a busy machine |
|---|---|
| 3,333 orders/s | Switching and waking 27%, HST's code 28% with no function above 1%, `sendmmsg` 16%, the kernel workers 15%, `statx` and `fcntl` 2.6%. These overlap |
| 30,000 orders/s, owner | `sendmmsg` 33%, almost half of it waking the terminals on loopback; HST's code 26%; the log's threads about 10% |
| The same, members | Compaction and prewriting about 30%, HST's code on the loop 27%, kernel workers 10% |

- The dense p99, the one-core rate and the written bytes are unchanged, because snapshots, compaction and prewriting cause them. `order_capacity` mostly measures whether a trial contains a snapshot.
- A journal can keep `CommitWorker` as it is: its step calls `start_write()`, and `request_blocking_step()` before anything that may wait. A buffer that the batch is encoded into would save one copy.
  If the journal drops the lock of the committed size, it needs another way to wait for a killed process's write.
- The owner wakes for its own write, although the member's acknowledgement nearly always follows. `IORING_SETUP_DEFER_TASKRUN` might save that one wake-up in ten. It was not tried.

### Stalled readers

Four resumable clients that leave 64 MiB unsaved still take 774 to 939 MiB on each of three nodes, with `max_buffered_bytes = "256MiB"`, and another account waits for up to 2.8 s. It is not fixed, because the snapshot causes it.
A generation stays in memory until it is four times its snapshot, and closing it copies the table several times. A smaller ratio only trades memory for more stalls.
A quota on replicated output would have to be a fifteenth of the setting, so with the defaults four stalled readers would throttle every large reply of their gateway. Rolling checkpoints remove both the ratio and the copies.

## Unused links under overload

`OverloadTest.NodesThatWaitForACoreNeitherRepeatNorAbortTheirWork` failed at 7.03 datagrams per order. My first guess, the commit index's own message, was wrong: delays of 0, 1.5 ms and one commit time all gave 7.0 to 7.2.
A census of the trace showed keepalives on links that nodes had opened at their start and never used again. Their idle timeout of one minute ran on the schedule's clock, which omits waits for a core, so an overload prolonged them.
On the driver's clock, ten seeds give 5.8 to 6.0.
