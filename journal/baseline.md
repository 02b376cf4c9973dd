# Baseline

Tag `baseline`, commit `842e3cc74ddf8888d9e42a5406dbe2b68a216f31`: the first version that ran the venue end to end.
It has no README yet. Later versions are measured against it.

From a fresh clone, `scripts/test.sh` passed its 25 test programs, among them 100 MB through `hst connect` to the echo
application across 20 moves. `scripts/run.sh scenarios/baseline.toml` passed on an 8-core AMD EPYC (Zen 5) virtual machine
that other builds kept busy (load average 7). The scenario has 30% loss on all links for the whole run.

| Figure | Value |
|---|---|
| Orders sent and answered | 208,566, at 10,145/s |
| Lost, duplicated or in-doubt orders; failed connections | 0; 0 |
| Gateway-to-gateway handoffs | 2,488 |
| `handoff_duration` p50 / p99 | 363 / 1,921 ms |
| `handoff_delay` p50 / p99 | 57.9 / 817.9 ms |
| `background_latency` p50 / p99 | 3.96 / 264 ms |
| Admission handoff p99; logon p99 | 380 ms; 1,342 ms |
| Drain | 1,244 connections in 0.75 s |
| Generator lag p99 | 8.5 ms |
| Server CPU; datagrams | 48.1 s; 1,917,540, about 9 for each order |

The p99 duration follows the machine's other load: neighbouring commits gave 684, 851 and 1,787 ms.

On a quiet 32-core machine (Zen 3), one repetition of each benchmark showed what to fix first: `handoff_delay` p99 was
32.1 ms against 34.0 ms for the best peer, `drain` took 9.4 s, `background_latency` was 146 ms against 1.7 ms without
handoffs, `handoff_rate` did not finish, and `order_rate` was 40,000/s against 32,000/s for TCP with TLS.
