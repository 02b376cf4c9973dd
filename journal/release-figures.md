# The figures of release e07677a

These are the figures and targets that release e07677a published, unchanged. [performance.md](../docs/concepts/performance.md) has the cases that have been measured since.

[benchmarks.md](../docs/internals/benchmarks.md) defines the cases and the peers. **The TCP peers are this project's own code, and no traffic leaves the machine.** `quic` is ngtcp2.
They get the same traffic, delay and delivery log as HST, and every byte is encrypted and verified.
They keep one copy of the log, as release 0.1.0 does, so compare them with HST's one copy. HST's default is three.

## Method

Commit `ddef512` and release 0.1.0 (`9cff477`) ran in turn, one case at a time, on three VMs with 32 vCPUs (AMD EPYC), Linux 6.18 and GCC 12. All nodes share one virtual disk, and `taskset` excluded the core that handles its interrupts.

- `4.95 (4.75-5.01)` is the median and range of all valid runs. There are three, unless a count follows in brackets. A single value is one run.
- † marks an earlier figure from `45f8b91`, and ‡ one from `8af4bc4`. These come from other VMs of that kind, mostly with a second case running on other CPUs.
- 8 of 186 runs were invalid and are left out: 4 of `handoff_delay_loss_30_all`, 2 of `failover_delay`, and 1 each of `handoff_delay_loss_30` and `order_rate`. The 186 include 4 immediate retries.
- The second VM added one run of `handoff_delay_loss_30_all` and three each of `failover_delay` and `order_rate` to those of the first. The tables combine them.

**The host had other tenants, and some rates and CPU costs vary by a factor of two between runs.** Ratios are between medians.

## Targets

| Case | Target | Result | | Journal |
|---|---|---|---|---|
| `handoff_delay` | At the roofline, and below `tcp_pipelined` at p50 and p99 | With one copy, p50 is 1.10 x and p99 0.63 x the peer's. The p99 of 3.78 ms is far above the roofline | **missed** | [Cutover](cutover-latency.md) |
| `handoff_delay_loss_1` | 1/8 of the best peer, about 8 ms | 7.67 ms with one copy: 1/12 of `quic`, but 0.88 x `quic_x3`. 9.63 ms with three | **missed** | [Repair](repair-cost.md) |
| | At most 2 x the payload on the wire | 1.98 x with one copy, 2.01 x with three | met with one copy | |
| `handoff_delay_loss_30` | 1/20 of the best peer | 1/8.8 of `quic_x3` | **missed** | [Repair](repair-cost.md) |
| | At most one RTT and 4.5 x the payload, also with loss on server links | 19 to 22 ms at 4.0 to 4.2 x. One valid run of twelve had 32 ms | met by the median | |
| `failover_delay` | p99 0.25 s at 80% load; no order in doubt, no reply lost | 0.229 s at 76% to 79% CPU; none. One valid run of five had 0.296 s | met by the median | [Failover](replication-cost.md#failover) |
| `slow_disk` | p99 at most 2 x normal; the node drains as fast | 1.00 x; as fast | met | [Sync worker](sync-worker.md) |
| `overload` | 90% of the peak goodput | Logons keep 85%, and orders 100% | **missed** | [Overload](overload-control.md) |
| | Normal latency 1 s after the backlog is served | p99 0.95 x that before the surge for orders, 1.2 x for logons | met | |
| `drain` | 1 s on 32 cores, 5 s on 8 | 3.25 s; 8.4 to 10.9 s at `6cf20df` | **missed** | [Drain tail](drain-tail.md) |
| `order_rate` | 2 x the best peer | 1.30 x with sockets, 1.87 x with AF_XDP | **missed** | [AF_XDP](af-xdp.md), [order path](order-path.md) |
| `order_rate_log` | Three copies reach 85% of one copy | 56% | **missed** | [Batching](commit-batching.md) |
| `order_cpu` | Three copies cost at most 1.5 x 0.1.0's one | 1.74 x | **missed** | [Batching](commit-batching.md) |
| `handoff_cpu` | 1/5 of `tcp_tls_reconnect` | 1/3.7 | **missed** | [Handoff CPU](handoff-cpu.md) |
| `idle_cpu` | The same among 1,000 nodes as among 64 | 1.03 x, in one [earlier run](#drains-and-idle-nodes) | met | [Peer links](peer-links.md) |
| `background_latency` | No worse than 0.1.0 with one copy | 1.09 x, with overlapping ranges | **missed** | [Pacing](handoff-pacing.md) |
| `handoff_duration` | The same | 0.93 x at 30 ms RTT, 0.76 x at 230 ms | met | [Heavy loss](heavy-loss.md) |
| `handoff_rate` | The same | 75%, with overlapping ranges | **missed** | [Regressions](release-regressions.md#handoffs) |
| `idle_memory` | The same | 1.02 x, with overlapping ranges | **missed** | [Regressions](release-regressions.md#memory) |
| `bulk` | The same | 81% | **missed** | [Regressions](release-regressions.md#bulk) |
| `logon_rate` | The same | 84%, with overlapping ranges | **missed** | [Regressions](release-regressions.md#logons) |
| `wire_overhead` | The same | 0.5 bytes more per datagram | **missed** | [Regressions](release-regressions.md#wire-overhead) |
| `tcp_fairness` | Within a factor of two of TCP's throughput | 2.15 x CUBIC's on one link of five | **missed** | [Fairness](tcp-fairness.md) |

## Handoffs

Eight connections with 2,000 orders/s each move at 30 ms RTT. On a clean network, a well-designed TCP client has a lower median delay than HST.

| `handoff_delay` | p99, ms | p50, ms |
|---|---|---|
| HST, three copies | 4.95 (4.75-5.01) | 3.75 (3.65-3.78) |
| HST, one copy | 3.78 (3.42-4.42) | 1.79 (1.77-1.85) |
| `tcp_pipelined` | 5.96 (4.95-6.19) | 1.63 (1.52-1.79) |
| 0.1.0 | 5.67 (2.95-6.85) | 2.15 (2.06-2.65) |

The roofline with one copy is 0.3 ms: the source's last commit and half a server RTT. A sample is the worst of several hundred orders, so it also contains every stall of the machine.

## Handoffs under packet loss

The load is the same. Bytes are IP bytes per payload byte; they and the CPU time are medians. `quic_x3` sends each packet three times.
The roofline for p99, with ideal coding, is 3 to 4 ms at 1% loss and 9 to 13 ms at 30%.

| Loss each way | Implementation | p99, ms | p50, ms | Bytes | CPU per order, us |
|---|---|---|---|---|---|
| 1% | HST, three copies | 9.63 (9.44-9.70) | 5.90 (5.67-5.90) | 2.01 | 67 |
| | HST, one copy | 7.67 (7.50-8.72) | 4.11 (3.95-4.23) | 1.98 | 63 |
| | `tcp_pipelined_bbr` | 98.0 (89.7-102) | 34.1 (33.3-34.9) | 1.67 | 40 |
| | `quic` | 94.9 (69.2-97.0) | 34.9 (34.6-35.1) | 1.49 | 66 |
| | `quic_x2` ‡ | 34.6 | 3.24 | 2.85 | 67 |
| | `quic_x3` | 8.72 (5.11-8.91) | 2.57 (2.21-2.67) | 4.20 | 68 |
| | 0.1.0 | 67.6 (66.3-71.3) | 35.7 (35.7-36.2) | | |
| 30% | HST, three copies | 21.9 (19.4-32.0) | 11.0 (10.8-11.3) | 4.13 | 74 |
| | HST, one copy | 19.1 (18.5-19.1) | 9.50 (9.44-9.63) | 4.01 | 69 |
| | `quic` † | 1,320 | 302 | 1.92 | 49 |
| | `quic_x3` | 168 (133-259) | 66.3 (66.1-66.8) | 4.23 | 61 |
| | 0.1.0 | 331 (329-377) | 62.7 (56.9-73.9) | | |
| 30%, also on server links | HST, three copies | 21.2 (21.1-21.8) | 11.5 (11.4-11.7) | 4.15 | 81 |
| | HST, one copy | 18.2 (17.3-19.3) | 9.57 (9.37-9.57) | 4.02 | 70 |
| | `quic_x3` | 134 (131-170) | 65.8 (65.0-66.3) | 4.23 | 61 |
| 0.2% | HST, one copy | 6.78 (6.59-6.85) | 3.23 (3.23-3.23) | 1.79 | 59 |
| 1% in bursts | HST, one copy | 37.7 (30.0-38.3) | 8.26 (8.16-8.59) | 1.94 | 62 |
| 5% | HST, one copy | 9.70 (8.72-11.5) | 5.05 (4.88-5.21) | 2.41 | 65 |

- Repair without a round trip needs spare CPU time. On a saturated core at 30% loss, orders [wait for seconds](repair-cost.md#limit).
- Only a connection that sends four or more packets in a round trip gets this repair. The journal has [1 and 50 orders/s and other RTTs](repair-symbols.md).
- The first fourteenth of each run is not measured. HST adapts its redundancy in that time, so a sudden onset of loss delays orders for longer.
- HST ran for 14 s, and the [peers](peer-review.md) and 0.1.0 for 7 s. Release 0.1.0 ran through `hst proxy` instead of the packet relay.

## Failures

One gateway with 667 connections fails, at 30 ms RTT and a `failover_timeout` of 100 ms. It serves 50,400 (37,100-51,000) orders/s, which keep its core 76% to 79% busy.
The roofline is that timeout and three RTTs: 190 ms. In every run, each order was answered once and was in the surviving logs.

| `failover_delay`, ms [5] | Killed | Paused | The larger of each run |
|---|---|---|---|
| p99 | 224 (211-230) | 226 (216-296) | 229 (217-296) |
| p50 | 155 (148-163) | 155 (148-199) | |

| `slow_disk` | One gateway's syncs take 1 s | No fault |
|---|---|---|
| p99 excess latency, ms | 3.69 (3.69-3.74) | 3.69 (3.67-3.72) |
| Drain of that gateway at the default pace, ms | 696 (695-697) | 694 (693-696) |

## Orders

A rate is in orders per second of one core, with p99 under 5 ms, so a stall of the host lowers it. Release 0.1.0's cases of these names have other workloads.

| `order_rate`, log off | For 10 s | For 1 s |
|---|---|---|
| HST, [AF_XDP](../docs/operations/xdp.md) | 93,400 (93,000-102,000) | 98,300 (93,000-107,000) |
| HST, sockets [6] | 65,000 (34,200-70,800) | 74,400 (34,200-78,700) |
| `tcp_exported_keys` [6] | 50,000 (39,600-54,400) | 54,200 (43,900-72,500) |
| `quic` ‡ | 27,300 | 39,100 |

| `order_rate_log` | For 5 s | For 0.5 s |
|---|---|---|
| Three copies, all on that core | 19,000 (13,500-22,900) | 23,800 (13,500-38,100) |
| One copy | 34,200 (31,200-44,600) | 42,700 (39,100-68,700) |

| `order_cpu` at 3,333 orders/s | All nodes, us per order | p99 excess latency, ms |
|---|---|---|
| Three copies, terminals at 30 ms RTT | 171 (158-182), of which the owner has 95 | 3.82 (3.55-5.65) |
| Three copies, no delay † | 273 (269-274), of which the owner has 150 | 1.70 |
| One copy, no delay | 136 (130-137) | 1.29 (1.06-3.03) |
| `tcp_exported_keys`, no delay | 112 (109-113) | 1.13 (0.89-1.51) |
| 0.1.0, no delay | 98.0 (95.7-101) | 1.11 (0.97-1.57) |

At this rate, wake-ups and log syncs are most of the cost, whatever the transport. Three copies batch the commits of distant terminals, which saves CPU time and adds about 2 ms at p99.

## Connections and bytes

| Case | HST, one copy or log off | 0.1.0 | Others |
|---|---|---|---|
| `handoff_cpu`, source and target, us | 180 (138-290) | | `tcp_tls_reconnect` 661 (487-703); `tcp_pipelined` 128 (122-152) † |
| The same with sleeping terminals | 323 (159-388) | 160 (144-289) | `tcp_tls_reconnect` 523 (482-580); `tcp_pipelined` 140 (137-150) † |
| `handoff_rate`, per second of one core | 17,100 (14,600-26,100) | 22,900 (20,100-26,000) | |
| `handoff_duration` at 30% loss and 30 ms RTT, p99 in ms | 217 (217-218) | 233 (233-234) | Three copies 253 † |
| The same at 230 ms RTT | 973 (973-1,020) | 1,280 (1,280-1,280) | Three copies 1,100 † |
| `background_latency` for 3 s, p99 in ms | 1.67 (1.47-1.73) | 1.53 (1.49-1.57) | Three copies 3.52 (3.44-3.57) |
| `logon_rate`, 5,000 logons, per second of one core | 2,310 (2,090-2,510) | 2,750 (2,220-2,800) | Three copies 2,210 (1,620-2,260); `tcp_tls` 2,650 † |
| `idle_memory`, bytes, kernel included | 1,940 (1,860-1,940) | 1,910 (1,910-1,920) | `tcp_exported_keys` 5,230 (4,960-5,260) |
| `bulk` for 4 s, Gbit/s of one server core | 8.05 (7.32-9.01) | 10.0 (9.90-11.8) | `tcp_exported_keys` 10.7 (10.3-11.0) † |
| `wire_overhead` for 5 s, bytes per datagram | 32.1 (31.9-32.3) | 31.6 (31.6-31.7) | Three copies, with the replicated records, 146 † |
| Its datagrams per order | 1.62 (1.45-1.73) | 1.70 (1.69-1.74) | Three copies 1.75 † |

## The log group beside other stores

Each figure is one run of 2 s. The stores do different work, which [benchmarks.md](../docs/internals/benchmarks.md#other-stores) lists.

| `log_group` † | HST | Valkey | etcd |
|---|---|---|---|
| Writes per second of CPU time, all three processes | 37,300 | 21,700 | 2,640 |
| Writes per second | 52,600 | 25,000 | 22,100 |
| Commit latency of a single client, ms | 0.66 | 2.54 | 1.20 |
| Failover at a timeout of 100 ms, ms | 106 | 2,210 | 145 |

## Drains and idle nodes

`drain` moves 20,400 connections at 30% loss in 3.25 (3.08-3.31) s, with a p99 handoff duration of 2.68 (2.58-2.82) s. That excludes the copying of the drained nodes' logs.

The following ran at earlier commits on a VM with 8 vCPUs (AMD EPYC), built with GCC 12 at `-O2`, with default settings and therefore three log copies. Nodes, proxies and terminals share the machine.
Each figure is one run of `hst run scenarios/NAME.toml` or of the benchmark, unless it has a range.

| Scenario or case | Result | |
|---|---|---|
| `distant_drain`: 2,018 connections at 230 ms and 30% loss | p99 handoff duration 1.44 s | met |
| `suspended_drain`: about 200 live terminals among 3,186 | The live ones move in 0.70 s | met |
| `slow_disk`: 494 connections, 1 s syncs | 0.59 s | met |
| `idle_cpu` | 0.244% of a core among 1,000 nodes, 0.237% among 64 | met |
| `lossy_drain`: 20,000 connections in 8 s | Ten runs of `6cf20df`: 8.2-9.2 s, p99 handoff duration 0.40-1.04 s; no connection fails | met |
| `unpaced_drain`, the case `drain` | Three runs of `6cf20df`: all move in 8.4-10.9 s, and the logs take 6.2-9.3 s more; the p99 order latency is 4.1-4.8 s; no connection fails | **missed** |
| `wide_drain`: 640 nodes; three runs of `f828a5e` | The logons take 64-73 s. All 20,037 connections move in 14.1-20.4 s, the logs take 5.3-5.7 s more, and no connection fails. The p99 generator lag is 34-97 ms, against a limit of 100 | met |

In the last three the machine is overloaded, and in `unpaced_drain` already before the drain.
The journal has the attempts and the limits: [credit](handoff-credit.md), [peer links](peer-links.md), [heavy loss](heavy-loss.md), [the slowest handoffs](drain-tail.md).

`hst_study handoffs` counts datagrams in virtual time. At 30 ms RTT, a single handoff sends 18 on a clean network. At 30% loss it sends 58, against a minimum of 24, and its p99 duration is 211 ms. Its copies share about 21 segmentation-offload sends.

## Overload

HST keeps three copies of its log and moves each logon to a gateway. The load is a multiple of the closed-loop capacity. Orders exceed that capacity, because they are batched.

| Surge of 2 s | Orders | Logons |
|---|---|---|
| Capacity per second | 81,900 (52,100-84,400) | 1,820 (1,650-2,230) |
| Goodput per second at 1 x | 79,800 (50,900-81,600) | 1,800 (1,560-2,110) |
| At 2 x | 159,000 (99,100-159,000) | 1,790 (1,550-2,160) |
| At 4 x | 274,000 (193,000-305,000) | 1,650 (1,450-2,160) |
| p99 latency at 4 x, ms | 422 (308-587) | 6,010 (5,910-6,170) |
| Before that surge | 2.56 (2.07-5.34) | 11.7 (10.7-13.3) |
| 1 s after its backlog is served | 2.42 (1.78-4.33) | 14.0 (12.3-15.9) |

Within a run, the lowest goodput of logons is 84.6% (76.3-92.4) of their peak at a lower load. A logon that is deferred for 30 s fails.

The comparison with `tcp_exported_keys`, which keeps one copy and moves nothing, is from three runs at commit `ba18a80` on an 8-vCPU VM. HST's logon capacity was only 1,170 per second there, and it kept 88% to 100%.

![Goodput and p99 latency against the offered load, on 8 vCPUs](../docs/images/overload.svg)

In the simulator, orders at four times the capacity cause no failover at a `failover_timeout` of 100 ms, also with a twentieth of a core for each node or a CPU quota of 10%.
Goodput falls far below the capacity if a node cannot even read its socket. The [journal](overload-control.md) has the attempts.

## Sharing a queue with TCP

`tcp_fairness` runs one bulk connection beside one of the kernel's TCP for 30 s, at 30 ms RTT. Throughputs are medians in Mbit/s.

| Link and queue | HST, CUBIC | HST, BBR |
|---|---|---|
| 50 Mbit/s, 5 ms | 19.5, 27.1 | 18.4, 28.0 |
| 50 Mbit/s, 30 ms | 21.2, 26.9 | 28.7, 19.0 |
| 50 Mbit/s, 120 ms | 23.8, 24.3 | 22.9, 25.1 |
| 10 Mbit/s, 10 ms | 6.40, 2.97 | 3.71, 5.73 |
| 10 Mbit/s, 240 ms | 3.72, 5.90 | 4.66, 4.95 |
| The largest ratio of each run | 2.15 (1.85-2.52) | 1.65 (1.49-2.07) |

The target is a factor of two either way. **HST misses it against CUBIC, Linux's default, at 10 Mbit/s with the 10 ms queue.** One run of 15 s had 2.70 against CUBIC and 2.04 against BBR.
Three runs at `e8a5847` on an 8-vCPU VM had at most 1.7 and 1.4. The [congestion control has changed](repair-cost.md#states-that-outlasted-an-overload) since then, but the cause was not traced.
Alone at 50 Mbit/s, HST delivers 45.6 Mbit/s in the 5 ms queue, 46 at 1% random loss and 43.1 at 10%.
The [journal](tcp-fairness.md) has the attempts.

## Many machines

[Scale](../docs/concepts/scale.md) has the whole venue on 256 machines, and the [capacity-planning table](../docs/concepts/scale.md#capacity-planning).

## Interfaces and commands

Each figure is one run in ms, from before commit `8af4bc4` on an 8-vCPU VM, at the [usual size](../docs/internals/benchmarks.md#cases) and at ten times that.

| `interfaces` | Resume, of which 100 is the timeout | First echo | Echo of an order | Of a burst |
|---|---|---|---|---|
| C++ | 116, 130 | 36, 32 | 1.1, 1.2 | 4.2, 20 |
| C | 116, 135 | 37, 37 | 1.2, 1.0 | 3.7, 18 |
| Python | 116, 136 | 465, 356 | 1.2, 1.6 | 4.4, 23 |
| `hst connect` | 113, 136 | 43, 40 | 1.2, 1.5 | 4.2, 18 |

The [journal](command-times.md) has the times of the feed, of repair and catch-up, and of the commands.

## Later comparisons with the peers

These figures precede release 2217f52b. Each commit ran alternately with release e07677a, and † marks an invalid run.
The VM of `555a671` waited for its host for 2 to 13 CPU-seconds per run, and that of `45343ca` for less than 0.2.

`venue` has 10,000 terminals, 15 gateways and 50,000 orders/s, with a rebalance and a drain of three gateways. Delays are handoff delays in ms. No connection failed in the first four rows.

| Loss | Implementation | p99, all | p99, algorithmic | p99, retail | p50, all | Datagrams per order |
|---|---|---|---|---|---|---|
| 30% on all links, from 0.5 s before the drain | `8d5ba8b` | 66.1 (63.2-67.6) | 46.7 (44.0-54.3) | 66.3 (63.2-67.6) | 6.69 (6.32-7.05) | 6.72 |
| | e07677a | 579 (566-600) | 95.4 (80.2-138) | 583 (570-600) | 7.50 (7.11-12.1) | 6.18 |
| A steady 1% on client links | `8d5ba8b` | 13.8 (13.4-15.5) | 25.3 (21.0-25.3) | 12.5 (12.5-13.6) | 4.59 (4.46-4.78) | 6.70 |
| | e07677a | 44.3 (39.6-61.3) | 41.2 (37.2-51.1) | 44.3 (39.6-61.9) | 4.49 (4.36-4.69) | 5.09 |
| 30%, smaller setup with about 200 samples | `hst_relay` at `8d5ba8b` | 84.9 (52.7-92.8) | 67.5 (40.1-92.3) | 57.7 (54.8-92.8) | 4.36 (4.18-4.42) | |
| | `quic_x3`, each run | 253, 277†, 407† | 190, 159†, 134† | 315, 277†, 801† | 4.49, 5.67†, 4.39† | |

Eight connections with 2,000 orders/s each move at 30 ms RTT. Bytes are IP bytes per payload byte.

| Case | Implementation | p99, ms | p50, ms | Bytes | CPU per order, us |
|---|---|---|---|---|---|
| `handoff_delay`, 7 s | `45343ca` | 6.06 (5.57-7.44) | 3.38 (3.29-3.44) | | |
| | e07677a | 4.75 (4.69-5.21) | 3.75 (3.67-3.77) | | |
| | `555a671` | 14.2 (4.95-34.7) | 3.34 (3.29-3.65) | | |
| | e07677a | 5.18 (4.95-11.4) | 3.88 (3.59-3.93) | | |
| | `tcp_pipelined` at `555a671` | 16.9 (4.65-19.8) | 2.52 (2.46-2.72) | | |
| `handoff_delay_loss_1` | `555a671` | 16.1 (9.50-26.6) | 5.73 (5.67-5.80) | 2.16 (2.16-2.17) | 76 (74-76) |
| | e07677a | 10.2 (9.96-10.8) | 5.83 (5.70-5.93) | 2.02 (2.02-2.02) | 65 (64-68) |
| `handoff_delay_loss_30` | `555a671` | 22.0 (20.7-25.0) | 11.1 (10.9-11.5) | 4.44 (4.43-4.44) | 83 (81-83) |
| | e07677a | 20.3 (19.0-24.3) | 11.2 (10.9-11.5) | 4.14 (4.13-4.14) | 73 (73-74) |

| Case | `555a671` | e07677a | `45343ca` | e07677a |
|---|---|---|---|---|
| `bulk`, 3 s: Gbit/s | 7.54 (6.81-9.66) | 10.5 (10.4-10.9) | 8.86 (8.52-9.27) | 9.66 (9.05-10.7) |
| `handoff_rate`, per second of one core | 22,900 (22,500-24,400) | 25,600 (25,300-28,200) | 24,400 (24,000-24,400) | 24,700 (22,100-26,600) |
| `logon_rate`, 5,000 logons, per second of one core | 1,980 (1,830-2,120) | 2,350 (2,110-2,420) | 1,930 (1,690-2,110) | 2,280 (2,160-2,460) |

A sample of a handoff is the worst of several hundred orders, so p99 also contains every stall of the machine. On a clean network, a well-designed TCP client has a lower median delay than HST.
