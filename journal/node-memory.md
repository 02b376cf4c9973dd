# Node memory under faults

**Problem.** In two 30-minute fault soaks, the minimum resident memory of each long-lived admission node rose in every fifth of the run, by
168 to 716 KiB from the second to the last ([independent-audit.md](independent-audit.md)). Resident memory alone cannot distinguish a leak
from retained capacity or fragmentation.

**Result.** We found no leak and changed no code. The live heap follows the largest burst of logons, not the number of faults. Resident memory
also includes the handshakes that are pending at the sample, and the pages that glibc's thread cache keeps.

## Method

All runs used the release build of b8523d9 with glibc 2.36 on loopback. A preloaded library, which is not committed, intercepted the `malloc`
family and `operator new`. Each second it recorded the live bytes and blocks of every call site, `mallinfo2` and anonymous resident memory. Its
own table was a shared mapping, which that figure excludes. Sizes are in KiB, and each row is one run.

As a control, we planted a leak of 16 bytes in `SSL_CTX_new`. After the start and 264 reloads, the tracer reported 265 blocks at that site.

## One fault kind at a time

Each cluster had one admission node, two gateways, a liveness timeout of 2 s and 1 MiB of log retention. It ran eight batches: 150 s of one
fault kind, with logons in progress except in the last row, then 14 s idle, then the sample. Pauses and cuts lasted 0.2 to 2.5 s, so some ended
connections and peer links.

The table shows the admission node. Its live heap excludes the hash table of the [log's index](index-memory.md), which grew to 164 KiB and then
alternated between 82 and 164.

| Repeated event | Count | Live heap after batch 1 | After 4 | After 8 | Live blocks after 1 and 8 |
|---|---|---|---|---|---|
| Logon without a fault | 23,820 | 3,578 | 3,578 | 3,578 | 5,490, 5,490 |
| New certificates and SIGHUP; every fifth with a new token key | 2,649 | 3,551 | 3,552 | 3,552 | 5,482, 5,486 |
| SIGKILL and restart of a gateway; every fifth with an empty log | 1,164 | 3,579 | 3,581 | 3,583 | 5,486, 5,494 |
| Pause of a gateway, with 20 logons | 1,301 | 3,615 | 3,615 | 3,614 | 5,499, 5,503 |
| Pause of the admission node, with 20 logons | 1,196 | 3,616 | 3,617 | 3,618 | 5,498, 5,505 |
| The same with 150 logons | 394 | 3,799 | 3,800 | 3,800 | 5,629, 5,636 |
| SIGKILL or SIGINT of a client during 6 logons, each client with a new account | 2,230 | 3,569 | 3,570 | 3,570 | 5,489, 5,493 |
| A cut and a NAT expiry, under 10% loss, reordering and late duplicates | 600 | 3,585 | 3,590 | 3,590 | 5,492, 5,489 |
| `ctl status`, `move`, `clear-override`, and `drain` and `undrain` of both roles | 492 | 3,553 | 3,554 | 3,554 | 5,474, 5,479 |
| HTTP request: `/metrics`, a new unknown path, or truncated | 22,762 | 3,551 | 3,551 | 3,551 | 5,503, 5,503 |

One leaked block for each event would have added at least 300 blocks to a row. The largest increase was 8. On the gateway that was never
restarted it was 15, and its live heap grew by at most 2 KiB from batch 4 to 8, or 7 KiB under packet loss.

## What raises resident memory

### Tables keep the capacity of the largest burst

We paused the admission node while a burst of logons arrived. The liveness timeout was 10 s, and each sample followed 75 s idle, which exceeds
the longest [heap trim interval](node-limits.md#memory-after-a-burst). The columns are consecutive samples of one process.

| Bursts x logons | 4 x 100 | 4 x 400 | 3 x 1,600 | 3 x 1,600 | 3 x 1,600 | 3 x 1,600 | 3 x 1,600 | 4 x 100 |
|---|---|---|---|---|---|---|---|---|
| Live heap without the index | 3,634 | 3,926 | 4,563 | 4,612 | 4,613 | 4,614 | 4,603 | 4,603 |
| Resident | 4,764 | 6,004 | 6,636 | 6,756 | 6,736 | 6,736 | 6,900 | 6,600 |

The live heap peaked at 51 MiB, and about 1 MiB of the increase stayed: `SessionTable` 524 KiB, `BlockPool` 180, `TimerQueue` 98, and the rest
mostly in other tables with an entry for each connection. `max_connections`, `max_pending_handshakes` and the pool's 512 blocks bound them.
Under random faults the largest burst so far can only grow, so this part rises in steps that become rarer. We did not make the tables shrink:
it would save 0.7 KiB for each logon of the largest burst, and a host must have memory for that burst anyway.

### The thread cache keeps pages resident

glibc's thread cache holds up to 7 freed blocks in each of 64 size classes. They total at most 235 KiB, but `malloc_trim` cannot release their
pages, and a burst scatters them over a large heap. Rarely used classes fill over hundreds of faults, which resembles a slow leak. At one page
for each block, the calculated cost is 1.75 MiB for a thread.

These runs had 69 pauses with 150 logons each, in four batches that each ended with 70 s idle.

| Thread cache | Resident after batch 1 | 2 | 3 | 4 | Growth of resident memory | Of the live heap |
|---|---|---|---|---|---|---|
| Default | 5,456 | 5,556 | 5,636 | 5,752 | 296 | 37 |
| Default | 5,512 | 5,584 | 5,676 | 5,700 | 188 | 6 |
| `GLIBC_TUNABLES=glibc.malloc.tcache_count=0` | 4,880 | 4,888 | 4,900 | 4,888 | 8 | 3 |
| The same | 4,972 | 5,000 | 5,012 | 5,020 | 48 | 4 |

The cache stays enabled, because its cost is bounded and small. We did not measure the CPU cost of disabling it.

### A soak's minimum is not an idle node

We repeated soak 211 for `echo` with the tracer: 59,105 connections and no violation. The admission node's minimum again rose in every fifth.

| At the sample with the least resident memory | Second fifth | Third | Fourth | Last | After the clients ended |
|---|---|---|---|---|---|
| Resident | 6,012 | 6,024 | 6,148 | 6,232 | 6,028 |
| Live heap | 4,247 | 4,406 | 4,312 | 4,618 | 3,929 |
| Of that, six tables with an entry for each connection | 117 | 117 | 234 | 234 | 234 |
| Of that, OpenSSL | 582 | 786 | 469 | 851 | 310 |

The live heap grew by 371 KiB. The tables doubled once, which added 117, and pending handshakes held 269 more at the last minimum than at the
first. A handshake that does not complete stays for one liveness timeout, and the node had some at each of these minima. At the end OpenSSL held 4,369
blocks, exactly as many as after the run without faults. The thread cache was already full in the second fifth, so it did not contribute here.

## Wrong guesses

- The earlier comparison without faults suggested that some fault path leaks. But that run had no pauses or packet loss to delay handshakes.
- Reloaded TLS contexts, metric labels, control connections and peer links of restarted gateways were suspects. None accumulates.
- Under packet loss, a gateway's `ReceivedPackets` grew from 2.5 to 16.5 KiB over six batches. These are the gaps in its peer links' packet
  numbers. Each link keeps at most 256 ranges, in 8 KiB, and the last two batches added nothing.
- The first thread cache comparison sampled after 14 s idle and gave either 5 or 12 MiB, depending on whether the heap had been trimmed yet.

## Limits

- The traced soak rose by 220 KiB. The original runs had no tracer, so the share of each cause in their 168 to 716 KiB is unknown.
- No process ran longer than 31 minutes. etcd was not tested, and only the soak combined fault kinds.
- Two lists grow with the retained log, which has no limit by default: 40 bytes for each segment and 24 bytes for each 1,024 ownerships.
  By calculation, that is 640 KiB for a TiB of 64 MiB segments, and 23 KiB for a million logons.

## With three copies

The soak's limit had been raised from 1 to 25 MiB for three open generations. It is 1 MiB again, and **the soak still exceeds it**. These are the medians of the last fifth of
one 900 s run of each application with seed 7, in MiB. The runs differ in their commit too, and shared their machine.

| Change | Admission node, `echo` and `orders` | Gateway |
|---|---|---|
| A generation also closes after 20 s, if it has 64 KiB | 33, 37 | 30, 32 |
| Each tick also frees 1,024 entries of the previous generation, which an idle or sealed log had kept | 25, 24 | 25, 30 |

With both, the admission node is level after 400 s, within 3 MiB. The gateway still gains about 1.5 MiB in 90 s at the end. heaptrack showed its live heap after 400 s:
15 MiB, of which about 5 are fixed buffers and at least 4 are entries, snapshots and resumable output. The admission node had 21 MiB, half of it of that kind. A sealed log keeps all three for `answer_retention`,
so memory follows the number of crashes in the last five minutes. No other allocation site had over 1 MiB on the gateway. Whether its later growth is fragmentation or a leak is not known.

We had guessed that the open generations explain all of it, because a simulation without crashes had levelled off when they filled.

## Dormant links of restarted peers

A model ran 1,500 s of `echo` at e63548d with seed 7 and two clients on a busy machine, with heaptrack on the long-lived gateway. These are means over the first seven intervals of 150 s, in KiB.

| Allocation site | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| All | 11,526 | 11,791 | 13,094 | 16,052 | 16,639 | 16,441 | 14,053 |
| Snapshots of the ownership tables | 827 | 789 | 544 | 1,572 | 1,841 | 1,681 | 677 |
| `FecDecoder` | 339 | 504 | 632 | 679 | 744 | 770 | 833 |

Of the 26 largest sites, only `FecDecoder` rose in every interval. A target kept the dormant links of a restarted source, with their decoders, for two days, because nothing is sent on them. A new link from that name now makes it probe them,
and the new process resets them. That costs one message for each dormant link. `DormantLinkTest` shows it.

The other large sites rise and fall by several MiB with the number of recently sealed logs, each of which keeps its table and snapshot for five minutes. The resident memory of the admission node, which had no profiler, grew by 4.2 MiB in that run.
The soak was not repeated after the fix, and that variation alone exceeds its limit.

## The workers' arenas

A model repeated the soak at 96bfb49 with seed 7, on an overloaded machine. Every 15 s, a script read the long-lived nodes' mappings and walked the chunks of their main heaps, without a pause or a profiler. These are the medians of each fifth of `orders`, in MiB.

| | Admission node | Gateway |
|---|---|---|
| Main heap, live | 14.2, 14.1, 11.5, 10.5, 11.1 | 12.6, 15.0, 13.0, 13.7, 14.5 |
| Main heap, resident | 13.1, 14.0, 11.6, 13.2, 13.2 | 12.6, 15.4, 14.6, 16.1, 17.5 |
| The other threads' arenas, resident | 9.3, 12.9, 16.3, 17.2, 17.2 | 12.7, 17.4, 20.5, 22.0, 25.3 |

In one sample of that gateway, its arenas had 18 MiB resident and 3.3 MiB live. Almost all the rest was in their top chunks. `malloc_trim` shrinks only the main arena's top. `free` shrinks the others only above the trim threshold,
which glibc raises to twice the largest mapped block that was freed, up to 64 MiB. So each worker keeps its peak. That is bounded, but the peaks keep rising for longer than the soak.

We tried two settings through `GLIBC_TUNABLES`, with an echo of 100 MiB through three nodes and a read of the feed. The machine was overloaded, and each figure is one run.

| Setting | CPU time of the nodes, s | Effect |
|---|---|---|
| Default | 3.1, 3.4, 3.2 | 5 to 27 MiB stay in each node's arenas |
| A fixed trim threshold of 128 KiB, and an mmap threshold of 4 MiB | 3.5, 4.0, 3.8 | About 2.5 MiB stay. Page faults more than double |
| One arena | 3.2, 3.0, 2.8 | The event loop shares its allocator's lock with the handshake, compaction and read workers. We could not measure that delay on this machine |

With one arena, a whole soak of `echo` met the memory limit: the nodes went from 24.6 to 23.8 and from 20.2 to 19.4 MiB. That is one run, and their live heaps varied between 10 and 20 MiB with the faults of the last five minutes, so another can fail.

**Fix.** `hst node` uses one arena. `run_server()` does not set that, because glibc cannot raise the limit again for a program's own threads; the integration guide names the variable.

**Cost.** None was measurable. On 32 cores, ff1b2d7 ran each scenario three times with and without `MALLOC_ARENA_MAX=1`, in turn. These are the p99 values in ms.

| Figure | Default arenas | One arena |
|---|---|---|
| `market_open`, logon | 654, 659, 654 | 646, 629, 650 |
| `market_open`, excess latency of orders | 14.2, 14.5, 14.8 | 12.5, 12.3, 13.7 |
| `venue`, excess latency of orders | 32.6, 26.1, 24.6 | 23.5, 24.0, 23.5 |
| `venue`, handoff duration | 709, 696, 709 | 709, 726, 700 |

**Test.** `test_idle_workers_return_their_freed_memory`, which measured 6.9 MiB against a limit of 3 MiB without the fix.
