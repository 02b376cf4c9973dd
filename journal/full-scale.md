# Running the venue at full size

[docs/scale.md](../docs/scale.md) has the figures of every large run. This entry has the decisions behind them.

## Sizing

Four machines carried 32,000 orders/s on 10.7 cores, everything included, which suggested 670 cores for 2,000,000. The tenth-scale
run used 76 and the first full run 795. The tunnel has one thread on each machine, so the number of machines mattered more than their size.

| Cores at 2,000,000 orders/s, run 1 | |
|---|---|
| Gateways | 92 |
| Fault proxies | 108 |
| Terminals | 90 |
| Tunnel | 152 |
| Steal time | 65 |
| Kernel time that no process was charged for | 288 |

Two guesses were wrong:

- 30% loss on every link was expected to multiply the datagrams by four and to be unaffordable, so that only one class could be lossy
  and the others would have to bypass the proxy. Measured, it cost the gateways 13% more CPU and the terminals 18%. The scenario
  therefore impairs every link, and no bypass for a class was built.
- More proxy processes were expected to help the logons. Two per machine used 108 cores, three 135 and four 145, because each batches
  less, and the run with four had the slowest logons.

## Logons

At 1,000 logons/s an admission node uses 70% of a core. In run 2, three of the 40 admission machines dropped packets, up to 24,000
per second; the two worst had 2.3 and 3.1 stolen vCPUs. The terminal processes limit their logons in progress, so slow nodes
also hold up the logons to the others. Choosing the machines by steal time gave 12.6 s. That is a change of placement, not a fix.

Refusing new logons at an overloaded node, as a draining node does, was considered and not built. The refusal comes after the
handshake, so when all nodes are overloaded it would multiply the handshakes. Shedding before the handshake is the open task.

## Result size

The tenth-scale run wrote 4.56 MiB of CBOR, so the full run would have been near the 50 MiB limit. With Zstandard it wrote 26 MiB, and the
frame checksum also detects altered bytes. The run with 1,000,000 terminals wrote 53.6 MiB.

The same tenth-scale run reported 465 handoffs/s for a rebalance that terminals saw at 500/s: the power loss, 65 s later, had dropped
one machine's unsynced statistics. The runner now syncs them every 5 s, and the full runs counted 5,000/s.

## The static program

Debian ships fmt, spdlog, toml++, cpp-httplib and prometheus-cpp only as shared libraries.

| Option | Assessment |
|---|---|
| A preset with their header-only modes | Compiles everything a second time, and prometheus-cpp has no such mode. Not tried. |
| Compile the five from Debian's source packages and link the release objects | Chosen. The program consists of the tested objects, and Debian's security patches apply. |

## The simulator

`hst_sim scale` took 11 s for 10,000 connections and 186 s for 100,000. Its time per order grows with the size. The likely reason is
that all nodes share one core's caches: real gateways used 49 and 50 µs per order at both sizes.
