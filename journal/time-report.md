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
