# Running the venue at full size

This entry has the runs of release 0.1.0, with one copy of each log, and the decisions behind them. [replicated-scale.md](replicated-scale.md) continues with three copies.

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

## 400,000 terminals, 640 nodes, 2,000,000 orders/s

These are all three runs that were made. Run 3 left out nine machines and put the admission nodes on those with the least steal time.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit | `a6c6ad5` | `f8b02e0` | `f8b02e0` |
| Server machines x vCPUs | 160 x 6 | 160 x 7 | 160 x 7 |
| Terminal machines x vCPUs | 96 x 5 | 95 x 7 | 86 x 7 |
| **Logon** of 400,000 terminals (limit: 15 s) | **20.3 s** | **over 25 s** | 12.6 s |
| p99 of one logon | 2.4 s | 7.9 s | 0.45 s |
| p99 admission handoff duration (limit: 2 s) | 1.3 s | **5.2 s** | 0.27 s |
| **Orders** answered per second, over 150 s | 1,999,948 | 2,000,571 | 2,000,493 |
| Sent, and found exactly once in the logs | 300,588,295 | 300,582,140 | 300,579,906 |
| Lost, duplicated, in doubt | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Excess latency in the first 60 s, p50 / p99 | 13 / 84 ms | 17 / 67 ms | 17 / 59 ms |
| The largest in the first 60 s | 43 s | 43 s | 0.54 s |
| **Rebalance**, 5,000/s for 10 s: handoff delay, p50 / p99 | 13 / 50 ms | 17 / 67 ms | 17 / 67 ms |
| Excess latency of all orders meanwhile | 10 / 50 ms | 15 / 59 ms | 15 / 59 ms |
| **Drain** of 31 gateways, 30% loss on every link of the venue | 20,546 in 4.9 s | 20,658 in 2.7 s | 20,580 in 4.7 s |
| p99 handoff duration | 1.9 s | 1.8 s | **2.7 s** |
| **Pause** of an old owner for 15 s: handoffs committed | 704 of 704 | 699 of 699 | 701 of 701 |
| **Chains** of two hops, 100 connections, 1.02 Gbit/s: committed | 200 of 200 | 200 of 200 | 200 of 200 |
| The largest handoff delay | 2.4 s | 0.4 s | 4.7 s |
| **Partition** of a gateway machine for 10 s: failed connections | 0 | 0 | 0 |
| **Power loss** of a gateway machine, restarted after 5 s: failed connections | 2,766 | 2,774 | 2,896 |
| Final offsets that match the recovered logs | 2,766 | 2,774 | 2,896 |
| Orders placed whose reply the crash lost | 159 | 112 | 90 |
| Failed connections on other machines | 0 | 0 | 0 |
| p99 duration of all handoffs between gateways (limit: 2 s) | 1.93 s | 1.77 s | **2.67 s** |
| Result files of all machines | 26.0 MiB | 26.9 MiB | 26.4 MiB |

`hst report` merges and checks one run in 3.5 s.

| Miss | Cause |
|---|---|
| Logons, runs 1 and 2 | One to three admission machines were overloaded and dropped packets, most of them while their host took 1 to 3 of their vCPUs. Run 1 also had such a terminal machine. In run 2, three logons were rejected and succeeded when repeated. |
| Drain, run 3 | Nine tenths of the handoffs above 2 s left one machine, whose host took 3.2 of its 7 vCPUs. |
| 43 s latency, run 1 | A [congestion control defect](delay-tolerance.md), which `f8b02e0` does not have. |
| 43 s latency, run 2 | Probably the tunnel, which reported one gateway machine unreachable from seven terminal machines at the start. |

## Growth

The first column is `coldwater.toml` with every count and rate divided by ten, on an earlier commit than run 1. Each column is one run.

| | A tenth | `coldwater`, run 3 | `million` |
|---|---|---|---|
| Terminals | 40,000 | 400,000 | 1,000,000 |
| Admission nodes + gateways | 4 + 60 | 40 + 600 | 60 + 940 |
| Server + terminal machines (vCPUs) | 16 (6) + 10 (4) | 160 (7) + 86 (7) | 140 (7) + 115 (7) |
| Orders per second, for at least 60 s | 200,000 | 2,000,000 | 5,000,000 |
| Orders checked | 30,066,103 | 300,579,906 | 406,039,450 |
| All logons | 12.4 s | 12.6 s | over 40 s |
| Gateway CPU per order | 49 µs | 50 µs | 26 µs |
| Growth of gateway RSS per trading connection | 2.2 KiB | 2.4 KiB | not separable from the peer links |
| RSS of one gateway | 10 MiB | 16 MiB | 20 MiB |
| Rebalance: handoff delay, p50 / p99 | 7 / 34 ms | 17 / 67 ms | 50 / 268 ms |
| Excess latency of all orders meanwhile | 7 / 29 ms | 15 / 59 ms | 50 / 671 ms |
| CPU of a gateway without terminals | 0.7% of a core | 3.3% | not measured |

CPU per order and memory per connection stay flat over the tenfold growth; busier machines batch more, so CPU per order then falls.
Latency does not stay flat on this network, but a moved connection is no slower than the others at any size. The `million` run,
of commit `f8b02e0`, met all its expectations and had no failed connection. It failed because the last logons missed the 40 s allowed
for setup, which began while the peer links were still opening.

In these runs every node kept a peer link with keepalives to every gateway, which is most of the table's last row. Nodes now
[open links on demand](../docs/internals/protocol.md#peer-links), and an idle link sends nothing.

## On one machine

These ran on one VM with 8 vCPUs, at commit `a6c6ad5`, with `log_segment_size = "1MiB"`. The [simulator](../docs/internals/simulator.md#scale) has its own table.

640 node processes served 20,000 terminals at 5,000 orders/s, and drained 30 gateways in 1.7 s with a p99 handoff duration of 1.6 s.

| `hst ctl` with 1,001 idle nodes, three runs | All reachable | 50 killed |
|---|---|---|
| `status` | 1.2 to 1.5 s | 3.0 to 3.3 s |
| `drain` of 30 gateways | 1.5 to 2.4 s | 3.2 to 3.3 s |
| `rebalance` | 1.5 to 1.8 s | 3.2 to 3.6 s |
