# Showing where a run's time goes

## Problem

The first full-size time table was made by hand from a Python sampler beside the run. It could not separate why the last gateways were last, because no result file
had a time for each gateway, and the terminals' latencies were merged over all machines. Two collapses on 42 machines could not be blamed on HST or on a slow machine, because there was no control.
No scenario had ever run with account state.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who samples | Three threads of `hst run` | The runner's event loop: it syncs files and starts processes, which would count as network delay. A separate program: one more file to copy, and to start again after a power loss |
| Who answers probes | Only server hosts; each host probes eight | All hosts: terminal hosts would need an open port. One peer: a slow peer would make a healthy host look slow |
| Log threads | The process's time minus its main thread's | Reading each thread: more files, and their names change with the storage design |
| A handoff's phase | The latest event that moves this gateway with the handoff's `MoveCause` | By time alone: a drain during a rebalance, and moves that follow an account, would extend the wrong phase |
| A failover's phase | Clusters of the terminals' outages | The scenario's events: the machine faults of `coldwater.toml` are not events |
| Orders in the same seconds | About 150 slices, also cut at each event, with 5 significant bits | The timeline's 60 intervals: 2.5 s wide and 25% too high, and they include the moved connections' orders |
| Account state without editing a scenario | `--set KEY=VALUE`, merged into the text that all processes and the report read | A flag for this one setting |

A run with account state proves little if the state is silently recreated. Each order therefore checks that its account has counted at least the session's orders.

On one machine the sum of the processes' times can exceed the busy time of `/proc/stat`, which is sampled at ticks. "Kernel and others" is then 0, and is only good to about 0.1 cores.

## Result files

A synthetic result of `coldwater.toml`'s size: 256 hosts, 400,000 connections, ten generations of each gateway's log, three copies, and 50 overlapping failover phases. One run each, on 4 shared cores.

| | Rows | Columns of differences, read in parallel |
|---|---|---|
| `logs-N.history` | 162 MiB | 105 MiB |
| `hst report` | 19.6 s | 11.2 s |

The samples take 10 MiB and the slices 5 MiB. A range now costs about 8 bytes, of which 4 are its digest. Merging adjacent ranges was the first idea, but the reducer already does that
within a generation. Across generations it would stop the comparison of copies, because each disk holds other generations. A host cannot omit its copy either, since it does not know which hosts survive.
The real 480 MiB were not available. They suggest about 30 generations for each log, which would be a finding about group changes, not about the format.

## CPU affinity

The runner now plans for the cores in its affinity. [ci-time](ci-time.md) rejected that because one test got slower beside two busy loops on 2 cores. But a machine that really has 2 cores gets that plan too,
so the old behavior only hid it under `taskset`, and it made every measurement on a subset of cores start too many processes.

## The load test's own CPU time

One server's share of the venue on 4 shared cores: 4 gateways, 2,525 terminals, 13,000 orders/s, with the terminal and peer links through the proxies. Nothing here was changed.

- **Proxies: 0.6 to 1.0 cores**, or 13 us for each datagram at best. System calls have 84% of the profile, and `sendmmsg` alone 63%, mostly loopback delivery and waking the receiver.
  Removing all of the proxy's own code would gain a sixth. What remains is to remove the hop: apply `NetworkModel` in a `DatagramSocket` of the node or the terminal. That puts the delay queue into the measured event loop, and does not work with `node.program`.
- **Terminals: 0.6 to 0.75 cores**, 57% in the kernel, because a process wakes for each order and each reply. We tried a minimum of 250 us between loop iterations, three times in turn:

| | Without | With |
|---|---|---|
| Terminals' cores | 0.70, 0.74, 0.62 | 0.53, 0.45, 0.57 |
| Generator lag, p50, ms | 0.03 | 0.15 |

It adds about 0.25 ms to every measured order, which is half of a colocated order's latency, so it was rejected. It could apply only to links with an RTT of several milliseconds, or to saturated machines, as the proxy's batching does.

`dense_venue` ran once, for 8 s, on 32 cores that other jobs also used. It answered 392,992 orders/s at a p50 of 64 ms and a p99 of 357 ms, and lost none. The gateways' loops computed 37% of the time, were in system calls 28%, and waited for a core 32%, although
7 cores were idle. Plain syncs took 5 and 19 ms. **The terminals used 12.6 cores and the nodes 8.3**, so pin the gateways and use fewer terminal processes before judging HST by it.
