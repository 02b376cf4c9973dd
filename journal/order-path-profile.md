# The order path after the journal: profile and limits

## Problem

After [one wake-up for each commit](one-wakeup-per-commit.md), [rolling checkpoints](rolling-checkpoints.md) and the [journal](journal-format.md), five targets were still missed, and the p99 of `large_table.toml` was seconds for no known reason.

## Method

"Quiet" figures are from otherwise idle virtual machines with 32 cores of an AMD EPYC. Each comparison had its own machine, and their processors differ, so only figures within one table compare. "Busy" figures are from a host with a load average of 45 to 100.
Profiles are `perf record -e cpu-clock -g`, classified by the kernel's call chain; the machines have no hardware counters. A temporary patch logged each iteration and sync above 3 ms, counted packets by kind, and ran `order_capacity`'s layout at a fixed rate.

## Where the time goes

The gateway's process before these changes, quiet, one run each.

| | 3,333 orders/s | 50,000 orders/s | One core, 20,000 orders/s |
|---|---|---|---|
| us per order: gateway; two members; kernel threads | 126; 85; 32 | 17.7; 11.2; 2.4 | 28.8; 16.8; 4.8 |
| `sendmmsg`: waking the receiver | 16% | 20% | 18% |
| `sendmmsg`: delivery on loopback | 4% | 8% | 9% |
| `sendmmsg`: the rest | 7% | 16% | 17% |
| `recvmmsg` | 4% | 9% | 8% |
| Sleeping in `epoll_pwait2` | 16% | 1% | 1% |
| The ring's worker | 13% | 3% | 3% |
| HST's code, with no function above 1.5% | 25% | 25% | 29% |
| libc and the ciphers | 6% | 11% | 9% |

Waking and delivery are the load generator's share: on a network card, the terminals' machines pay for them.

## What each change gains

| Change | Evidence | Gain |
|---|---|---|
| Orders stay unread while slow commits delay their batch, for at most 2 ms | `strace` showed a wake-up for each datagram. Only an empty token bucket paused the input, and between machines it is always full | Three gateways at 3,333 orders/s with an RTT of 6 ms, busy, two runs each: 2,170 to 1,590 sleeps per second, and 198 and 200 to 189 and 186 us per order with the next row. The p50 rose by 0.1 to 0.7 ms |
| Three more prefetches, and varints and packed states without branches on their data | Their functions had 5% of the gateway's profile | Not measured by itself |
| A second thread sends large batches | `sendmmsg` had 27 to 43% of saturated loops | [Below](#the-send-thread) |
| A scan prefetches its rows | At 50,000 rows, a change of members overloaded a gateway that was 60% busy | A part of 128 KiB, with cold caches: 0.69 to 0.85 ms before, 0.30 to 0.49 after (15 samples each, busy) |
| Parts of small rows are 4 ms apart | The same | Not measured by itself |
| No `malloc_trim` on a busy loop | The log of iterations | Removes periodic stalls of 7 to 32 ms. A first version took a node that only answers keepalives for busy, which would have kept its peak memory |
| The connection count needs no scan | One iteration of 3 to 6 ms in each second, at the runner's status request | No such iteration remains in `large_table` |

### All of them

The same commit with and without these changes, quiet, three alternating runs in their order. The host took 68 s of CPU time from the machine during the first run with them, and 23 s during the second.

| | Without | With | Target |
|---|---|---|---|
| 50,000 orders/s for 10 s: us per order | 30.1, 30.3, 29.5 | 28.0, 27.3, 28.2 | 24 |
| Its p50, ms | 2.6, 4.4, 2.9 | 3.1, 2.7, 3.1 | |
| Its p99, ms | 8.3, 24, 17 | 23, 19, 8.8 | 6 |
| One core at 15,000 orders/s for 4 s: p99, ms | 9.4, 43, 11 | **3,037**, 7.1, 5.0 | 5, at 45,000 |
| 3,333 orders/s for 4 s: us per order | 204, 211, 231 | 235, 201, 215 | 190 |
| `large_table`, one run: p50 and p99, ms | | 3.1; 2,370 | |
| The same at 10,000 orders/s; its longest iteration | | 1.9; 8.2; 8.7 ms, at a change of members | 5 ms |
| `order_latency` with `busy_poll` and logs in memory, one run: p50, ms | | 0.176; 0.105 to 0.155 on earlier machines | 0.12 |

Only the dense load's CPU time is a clear gain, of 7%. The collapse on one core also occurred without the changes, at 20,000 orders/s. Runs as short as these include the filling of new journal files.

### The send thread

Quiet, one run each, with a threshold of 16 connections.

| p50 and p99, ms | Without | With |
|---|---|---|
| `large_table` | 43; 5,300 | 2.2; 1,380 |
| `dense_venue` for 8 s, logs in memory | 30; 100 | 19; 76 |
| The same on the disk | 35; 128 | 34; 187 |

It helps where a core is spare, and `dense_venue` leaves none. The threshold is now 48: with commits of 20 ms an ordinary gateway has batches of 16, and on a contended machine each would wait for a second core. `order_profile` pins its gateway, so it has no such thread.
An io_uring worker was not tried, because several of them would reorder a connection's packets. Sending from the loop when the thread's queue is full has the same flaw, so the loop waits.

## What did not help

| Attempt | Result |
|---|---|
| Huge pages for the heap (`glibc.malloc.hugetlb=1`), quiet | 29.3, 30.2 and 30.6 us per order, against 30.4, 30.5 and 30.8. The p99 was no better |
| PGO at `-O2`, trained for 21 s by `hst_load venue --gateways 4 --seeds 1`, which is deterministic | 39.4, 40.9 and 42.6 us per order at 30,000 orders/s, against 40.7, 44.0 and 43.2 (busy, alternating). HST's own share of the profile fell by a tenth. About 3% is not worth a second build of everything and a release that differs from what CI tests |
| A polling load generator, which needs no wake-up | The gateway took 17.5 us instead of 17.7, and 26.3 instead of 28.8 on one core. These are single runs, and I did not find out why the gain is so much smaller than the profile suggests |

## What stands in the way

**One core, 45,000 orders/s.** That allows 22 us per order for three nodes and the disk. The gateway's `sendmmsg` and `recvmmsg` alone take 14.6 us, and the kernel's threads 4.8. At equal rates each terminal sends twice a second, so most replies also cost a late acknowledgement.
At 20,000 orders/s the core is 96% busy, with a p99 of 7 to 40 ms; one run of seven collapsed to 2.6 s. Only a path without the kernel's UDP stack could reach the target.

**50,000 orders/s at 24 us and a p99 of 6 ms.** The same system calls take 9.2 us. By my estimate an order waits for 2.3 iterations, and an iteration grows with 1 / (1 - load), so the p99 follows the machine's speed at the gateway's load of 80 to 90%.

**`dense_venue`.** The machine is 84 to 88% busy, and the terminals take 17 of its 32 cores, twice as many as the gateways. The gateways are saturated too, because most are also members of other dense logs. The one disk takes 760 MB/s (calculated), and a plain sync then needs up to 5 to 8 ms.

**`large_table`** is a congestion collapse, not a stall. A terminal that sends every 2.5 s costs a cold connection, a late acknowledgement and some keepalives for each order, so 20,000 orders/s nearly fill the core. It also learns of a queue only from its next reply.
After any backlog of 10 ms, each new order is therefore repeated. In one busy run, each second brought 10,000 new orders, 25,000 to 40,000 repetitions and 10,000 to 20,000 PINGs, and the queue grew for 9 s.
A saturated round takes up to 10 ms by its quanta. Next steps: report the queue delay when a quiet connection's first packet is queued, and drop a queued repetition before the prefetch of its connection. The first is [done](early-queue-report.md).

**Stalls that still grow with the connections:** the scan when a delivery stall ends (`StorePoller::update_stall`), `hst ctl status` with the busiest accounts, the start of a drain or of load shedding, and a trim on a node below a tenth of a core, which took 18 ms on a member.
Accounts of 100 kB were not measured again.

**1,800 written bytes.** Calculated for 1,920: three journals with their passes 1,210, padding to 4 KiB 80, three chunks 590, and the rest fills new files. Omitting an order's two repeated keys would save 76, and half as many passes 38. That changes the stored format for 6%, so I left it.
