# Fewer and cheaper commits with three copies

**Problem.** At 3,333 orders/s nearly every order had its own three syncs and two exchanges between servers. `order_cpu` was 448 us against a target of
148, and `order_rate_log` was 48% of one copy against 85%. Both targets are still missed.

All figures are from an 8-vCPU Firecracker VM on a shared host, built by Clang 19 with `-O2`. Equal runs differ by up to a quarter there, so a single run shows only
a large effect.

| Median and range of three alternating runs | Before | After |
|---|---|---|
| `order_cpu`, terminals at 30 ms, us | 495 and 498, from the next table | 218 (200-243) |
| The same with `log_commit_interval = "4ms"` | | 165 (157-185) |
| Terminals on loopback | 488 (437-504) | 294 (287-304) |
| p99 excess latency on loopback, ms | 2.7 (1.9-2.9) | 2.7 (2.4-2.9) |
| The same at 30 ms | | 4.9 (4.3-5.7) |
| `handoff_delay` p50, ms | 5.7 (5.2-6.3) | 4.4 (4.3-4.7) |

A terminal at 30 ms therefore pays about 2 ms at p99 for a quarter less CPU time. One run of `slow_disk` had a p99 of 4.49 ms with the fault and 4.52 ms without.
`order_cpu` had no client delay before. Its `hst` row now has the 30 ms of the other cases, and `hst_colocated` is the earlier measurement.

## Each change by itself

| `order_cpu` in single runs of 2 s, us | At 30 ms | On loopback |
|---|---|---|
| A batch for each transmission, to all members | 495, 498 | 507, 508, 499 |
| Batches paced by client RTT and by uncommitted batches | 278 | 414 |
| And the third member on standby, with a race every 4 ms | 215, 262, 263 | 330 |
| A race every 16 ms (kept) | 224, 211 | 328, 294 |
| An eighth of the RTT instead of a sixteenth | 204, 143 | |
| A sixteenth, and commits in memory | 190, 161 | 271, 275 |

**The interval.** An eighth of the RTT comes near the target, but every order of a lightly loaded gateway could then wait 3.75 ms, which is more than a whole cutover.
`handoff_delay` ranks above CPU time, so the sixteenth stayed. Under load the RTT rule matters little: 16 waiting replies end it, and the interval is then 1 ms for each
uncommitted batch. For a commit time `L` that gives about `sqrt(L x 1 ms)`. A window of one batch was rejected by reasoning, because it doubles the worst latency between
distant servers. Steps of 0.3, 0.5 and 2 ms were equal to 1 ms within the noise. With neither rule and no standby, the median `handoff_delay` was 8.7 and 11.5 ms against 5.2 and 5.3:
on this machine, waiting for a batch is faster than waiting for a core.

**Standby.** The expected price was a longer tail, because a commit no longer takes the faster of two members. With one shared disk the opposite held in two of three pairs:
the median `handoff_delay` was 5.2-5.4 ms with standby, and 4.9, 6.2 and 6.4 ms without. Separate disks were not compared.

**Commits in memory.** Commit f917ead has a rule by which a member acknowledges on receipt and syncs within 5 ms. After batching, it saves a fifth of the CPU time, and 0.8 ms
of a median of 2.6 ms at 22,000 orders/s. The messages and their wake-ups remain. A power loss on two members would lose acknowledged orders, so it was removed.

## The limit of `order_cpu`

**Wrong guess.** At 450 us for each commit and 35 us for each order, 500 commits per second should have cost 110 us per order. But a wake-up costs more the rarer it is, probably
because the vCPU halts and its caches turn cold: an isolated sync takes about 200 us of CPU time, against 65 us in a dense sequence ([log-sync.md](log-sync.md), on another VM).

| Thread, in a 7 s run with 180 us per order | Wake-ups per second | us per order |
|---|---|---|
| The owner's loop | 3,600 | 78 |
| The owner's sync worker | 1,900 | 30 |
| Both members' loops | 1,200 | 36 |
| Their sync workers | 2,000 | 35 |

The kernel has 73% of the samples. The largest items are exits from the VM: interrupts that wake another CPU have 12%, and notifying the virtual disk 8%. No function
of HST exceeds 1.5%. Two syncs and one exchange every 1.9 ms cost about 100 us per order here, and the owner's wake-ups for the orders most of the rest.
The owner could sleep through a batch only if servers and nearby terminals had another socket than distant ones.

Commit f917ead also has a program that compares the ways to start a sync. The figures are from an earlier form of it, for each commit, at one commit in 1.4 ms on one CPU, in three runs:

| Design | Process, us | Kernel threads, us | p50 latency, us |
|---|---|---|---|
| Inline | 159-200 | 29-39 | 289-373 |
| Thread (kept) | 189-225 | 33-35 | 321-394 |
| Thread, with small folios | 172-257 | 28-40 | 286-439 |
| Thread, `O_DIRECT` | 172-233 | 30-49 | 315-452 |
| Thread, `O_DIRECT` and `RWF_DSYNC` | 182-230 | 31-39 | 312-394 |
| Native AIO from the loop, with an `eventfd` | 107-153 | 87-118 | 299-410 |

AIO would improve the benchmark's figure, which counts no kernel thread, but saves at most 15% in total. Its submission can also block the loop on a stuck device. It was not built into the node.

## `order_rate_log`

All three nodes share one core, and the p99 must stay under 5 ms. These are p99 values in ms from trials of 2 s with 2,000 connections, after the changes above:

| Change | 18,000 orders/s | 24,000 | 30,000 |
|---|---|---|---|
| None | 34 | 158 | 191 |
| A bare acknowledgement waits 5 ms longer for the reply | 20 | 239 | 165 |
| And prewriting pauses between its chunks | 6.2, 6.0 | 8.5, 9.2 | 141, 48 |
| And segments use `O_DIRECT` (kept) | 3.6 | 3.2-8.8 in seven trials, median 3.3 | 5.2 |
| `O_DIRECT` without the pauses | | 3.1-153 in six trials, median 9.7 | |
| A 100 us scheduler slice for the log's threads, with the page cache | 193 | 210 | 252 |

**Wrong guess.** Commits of over 2 ms give each order a second datagram, which looked like the cause of the collapse. The count of datagrams did not change. The longer wait
stayed, because batches need it in any case. The cause was prewriting, which [log-sync.md](log-sync.md) had cleared for one node: three nodes rotate together, and
each then filled new page cache at full speed. `O_DIRECT` did not change `order_cpu` (223 and 218 us). It was not measured on a disk with 4 KiB physical sectors.

One search with 2 s trials gave 26,600 orders/s, which is 60% of one copy's 43,900. With batching and standby alone it had given 15,600 and 28,900. At 24,000 orders/s, and before
`O_DIRECT`, the owner's loop had 54% of the core, the members' loops 15% and the three sync workers 21%. Row lookups in the three tables took 6%; they now overlap, which was not timed by itself.
To reach 85%, both members together could spend 4 us per order, and they spend 8 at 30,000 orders/s. Fewer commits would lower that, but a fixed interval of 1.5 ms gave a p99 of 6.8 ms already at 18,000 orders/s.
