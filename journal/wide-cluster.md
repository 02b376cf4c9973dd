# 640 nodes on 8 cores

## Problem

`scenarios/wide_drain.toml` [collapsed](peer-links.md) with 85 logons in four minutes. The machine-wide profile was flat: 40% kernel, and no function above 5%. Every wake-up finds cold caches, so a datagram
costs about 110 µs in all. Counting datagrams by sender and first frame, and listing socket queues and runnable threads by core, showed more than the profile did.

Each row is one run on an 8-vCPU AMD EPYC VM, built with `-O2`, and adds to the row before. The host's speed varied by up to a factor of two between runs.

| Change | Result |
|---|---|
| Nodes run at a lower priority; the proxy batches on a saturated machine | 450 logons/s. The next run, on a slower host, collapsed at 3,500 |
| A terminal process starts only the logons that it can serve; links measure the wait of their oldest packet | 300 logons/s up to 19,000, and then 25,000 failed connections |
| The proxy drains its alias socket; servers report their scheduling delay | All logons in 60 s. The drain moves 600 connections, and 181 fail. One core has 255 runnable threads, and another 12 |
| Nodes are pinned; a drain [uses open links](first-contact.md) | 3,400 move, and 34 fail. All eight terminal processes and three proxies share one core |
| Proxies and terminals are pinned too; commit batching arrives | No failure; 17,986 move; p99 generator lag 1.9 s |
| Nodes under `SCHED_IDLE`. Not committed | 3,773 move, and 16 fail |
| Repeated handoff messages back off; a directory change copies the members less often | 19,629 move; lag 121 ms |
| Fewer overload reports and CLOSE repetitions | Lag 79 ms, but 23 fail: a node on the core with the disk's interrupts logged nothing for 20 s |
| Nodes are not pinned | No failure and no election; 19,316 move; lag 81 ms |
| Any drain uses open links after 3 s | 19,440 move; lag 97 ms |
| Retries use them too | Two runs meet every expectation, with lags of 104 and 184 ms |

A lag above 100 ms makes a run invalid.

## The drain's tail

Three later runs timed out after 17,357 to 19,263 moves, and one failed 17 connections. In a fourth, 1,096 of the 1,241 attempts whose client was not ready had a source behind the same one of eight proxies. That proxy got
15% of its core, and the others up to 37%. We infer that Linux had gathered hundreds of nodes there: another run had 287 runnable threads on one core and 5 on the next.

We then starved a proxy by accident, and 47 connections failed, all with "no packet arrived within liveness_timeout". Its sockets for single gateways held 6 to 7 MB each, and dropped datagrams. Those losses switched on
the copies of handoff messages, so about 1,000 unmoved connections and their clients sent over 90,000 datagrams/s, which kept the queues full. The logs of the run with 17 failures were gone, so this is only its probable cause.

Each row is one run, and adds to the one before unless it says otherwise. Counters of datagrams by kind cost the runs after the first about 2% of their CPU time. Handoffs include convergence.

| Change | Logons, s | Handoffs after 8 and 14 s of the drain | Moved by the drain | p99 lag, ms |
|---|---|---|---|---|
| None | 92 | 5,771 and 16,282 | 18,451, timeout | 99 |
| None | About 90 | 7,633 and 15,534 | 18,945, timeout | Not recorded |
| [Retry slots](overload-control.md#retry-slots). Separate cores and, in this run, `SCHED_BATCH` for the nodes, but an older rule pinned one proxy among them | About 85 | 7,859 and 15,578 | 17,000; 47 fail | Not recorded |
| Three cores for three proxies and three terminal processes; the scheduling delay falls only with time | 88 | 5,521 and 16,007 | All, in 24.9 s | 49 |
| No copies of handoff messages from 120 ms of queue delay | 93 | 9,671 and 16,016 | All, in 26.5 s | 92 |
| `SCHED_BATCH` | 69 | 16,426 and 20,744 | All, in 18.2 s | 44 |
| Instead of that, convergence waits for the peers' overload too, and [new links repeat less](first-contact.md#the-datagrams-of-a-link) | 85 | 12,342 and 19,601 | All, in 20.2 s | 91 |
| Both, and the other changes up to `f828a5e`, without counters: three runs | 64, 67, 73 | 8,738 and 18,513; 12,732 and 20,037; 14,128 and 19,986 | All, in 20.4, 14.1 and 16.2 s | 97, 81, 34 |

**Much of the gain is the runner's**, which no longer lets the nodes starve the emulated network. With four reserved cores, 2.4 were idle and the logons ran at 290/s instead of 450/s. The lag is still close to its limit.

- **Scheduling delay.** A node that runs for 3 ms after each wait of 300 ms has many punctual timers in that time, and they outweighed the wait in the mean. In the run that corrected this, the terminals' peak
  fell from 97,000 to 68,000 datagrams/s. The reserved cores arrived in the same run, so the gain of each alone is not known.
- **Copies.** The sources' peak of PREPARE fell from 14,500 to 6,100/s, and the proxies' drops from 43,528 to none.
- **Convergence.** A third of the gateways' packets reported no delay, and such gateways opened up to 200 links per second to the overloaded ones. Now none opens during the drain.

**Not changed.** A drain's timeout still counts from its last scheduled start. Extending it with progress would not have helped, because the terminals close 18 s after the drain starts. We estimated that merging
an idle node's timers saves under 3% of the CPU time under this load, and did not build it.

**Wrong guess.** We suspected the core with the disk's interrupts. Its proxy had the most CPU time of all.

## In the simulator

`CpuCosts::max_core_wait` makes 41 nodes wait up to 400 ms for a core. Each mechanism was switched off alone:

| Without | Datagrams per order |
|---|---|
| Nothing | 4.8 |
| The scheduling delay | 9.3 |
| The oldest packet's wait as an RTT sample, and its peak as a bound for probes | 4.8 |

So the last mechanism gains nothing once servers report their delay. It came first, and remains for waits below the 20 ms that they report; we did not measure that case.

**Wrong guess.** We expected the proxy's cost per datagram to matter. It is about 13 µs, three quarters of it in `sendmmsg`. What mattered was that the proxy ran at all, and read replies as often as requests.

## Idle nodes

Any message now replaces a heartbeat, and the check for a missed generation backs off to 8 s. During the logons, the gateways' links sent about 10,500 instead of 13,700 datagrams/s. In the server tests, whose nodes
tick in phase and so ping each other at once, an idle node sends 10.2 instead of 12 per second. The first change alone gives 8.4 there, and the second alone nothing. A node still wakes eight times per second for its timers.
