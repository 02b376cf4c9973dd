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

[performance.md](../docs/performance.md) has the final result. A lag above 100 ms makes a run invalid, and the scenario is at that limit on 8 cores.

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
