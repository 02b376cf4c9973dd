# Pacing and batching of handoffs

## Problem

At `baseline`, a node started up to 64 attempts every 3 ms, each at its own scheduled time. Three benchmarks failed:

| Case | `baseline` | Target |
|---|---|---|
| `handoff_rate` | 20,000 unpaced handoffs did not finish in 30 s, with every process at 100% CPU | 12,300/s |
| `background_latency` | 146 ms, against 1.7 ms without handoffs | 1.2 times |
| `handoff_cpu` | 611 us, against 767 us for a TLS reconnect | A fifth |

The first guess for `handoff_cpu` was the key schedule. It was wrong: libcrypto is 4% of the profile.

## Options

Single runs on the machine of [release-figures.md](release-figures.md). Every row after the first also has fewer repetitions on clean paths, a separate
change. The variants differ only in `kBurstIntervalSeconds` and `kMinBatchInterval`.

| Design | `background_latency`, 1.65 ms without handoffs | 667 handoffs take | `handoff_cpu` at 2,000/s | Unpaced |
|---|---|---|---|---|
| `baseline` | 146 ms | | 611 us | |
| Fewer repetitions alone | 2.7 ms | | | |
| And a limit on overdue attempts | 2.02 ms | 0.13 s | 490 us | 134 us |
| And bursts spread over at most 0.6 s | 1.46 ms | 0.69 s | | |
| And starts in batches 5 ms apart (chosen) | 1.53 ms | 0.70 s | 197 us | 184 us |

- **The limit** was 128 attempts that were less than 40 ms overdue. With the spreading it ended the collapse at one source (22,300
  handoffs/s), but not with 30 sources on one machine. A window replaced it: [drain-overload.md](drain-overload.md).
- **Spreading** costs half a second of drain time and 50 us per handoff. A connection trades while it waits, so nobody notices the
  wait. `handoff_duration` still counts it, from the request. Logons and moves with an explicit pace are not spread.
- **Batching** adds 2.5 ms to the mean duration of a paced handoff, and nothing to a single move. The TCP peer gets the same
  batches, and went from 767 to 711 us.

## What limits `handoff_cpu`

`strace` shows that a clean handoff is four datagrams to the client and four from it. A batch adds five between the servers.

| `perf` samples of both gateways, on a busy 8-core machine | Share |
|---|---|
| Waking the receiver of a datagram, and being woken (`_raw_spin_unlock_irqrestore`, `finish_task_switch`) | 29% |
| The rest of the kernel: UDP, routing, epoll | 37% |
| `hst`, with no function above 2% | 21% |
| libc, mostly allocation | 6% |
| Key schedule and packet protection | 6% |

The four exchanges are sequential and each client answers separately, so a server that is 20% busy sleeps between them. Two thirds
of 197 us is 130 us in the kernel, and the target is 142 us. Even saturated batches give 134 us against the peer's 559 us, a quarter.
No datagram can go without weakening the protocol: PREPARE and READY are the client's consent, PROBE and its answer validate the path, and
the other four confirm the outcome to each party. Longer batches would approach 134 us at the cost of `handoff_duration`, whose target ranks higher.
