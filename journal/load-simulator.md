# Reproducing the load failures in the simulator

## Problem

One real run differs from the next by more than most load-control changes gain, and no run had shown which packets keep a saturated gateway saturated. `hst_study` has one connection, and
the scripted overload cases have neither loss nor the venue's classes. `hst_load` runs the real `Server` and `Connector` with the venue's traffic instead.

## CPU costs

The costs in `sim/load/load_run.cpp` are estimates from the published roofline: 5.5 us for a batched UDP echo, 0.47 ms for a TLS accept, and 21 us per order at 40,000/s on one core. They were not
fitted to a profile. They give 64 us per order at 3,333/s, where the full-size run measured 86. Processes on shared cores get 2.5 times these costs.

## What it reproduces

All rows are the protocol of e07677a, and one seed.

| Case | Real | Simulated |
|---|---|---|
| `venue`: p99 `handoff_delay`, all terminals | 560 to 630 ms | 657 ms; 357 ms for the control without a handoff |
| The same, algorithmic class | 58 to 343 ms | 44 ms |
| Datagrams per order at a gateway's terminals before, during and after 30% loss | 1.7, 4.5, 2.6 at 8,700 orders/s | 2.1, 7.7, 4.1 at 3,333 orders/s |
| Datagrams per handoff in the lossy drain of 60 gateways | 58 | 60 |
| Small machines: goodput during the loss; latency afterwards | 50%; not normal within 37 s | 74%; not normal within 4 s. With 65 us per datagram, still 11 s at p99 after 4 s |
| Failovers in that case | 3,538 of 400,000 | None |
| A gateway with a tenth of its CPU need | Nothing moves | Nothing moves; over 10 s of latency |

**Wrong guess.** We first multiplied every cost until the gateways were 70% or 90% busy. They then recovered within 0.5 s, because batching shrinks the cost of steps and commits. The real machines spent most
of their core in a tunnel, for each datagram and ahead of the socket. `--network-cost` models that: it preempts the process, and its drops are invisible to it.

## Which packets keep a gateway saturated

Datagrams per order, in the whole cluster:

| Kind | Clean | 30% loss, idle CPU | 30% loss, `small_machines` | After the loss, 50 us per datagram | After the loss, 65 us |
|---|---|---|---|---|---|
| Orders and replies with new bytes | 1.96 | 1.89 | 1.12 | 1.19 | 0.67 |
| Their copies, retransmissions and repair symbols | 0 | 4.08 | 0.94 | 0.31 | 0.31 |
| Acknowledgements and pings of terminals' connections | 0.14 | 1.08 | 0.35 | 0.38 | 0.37 |
| Peer links: new bytes | 1.26 | 1.75 | 0.53 | 0.72 | 0.48 |
| Peer links: repeated bytes | 0 | 5.28 | 0.86 | 0.02 | 0.02 |
| Status and group queries, their replies, STALL | 0 | 0.07 | 0.77 | 0.84 | 1.44 |

- With idle CPU, the peer links' copies are the largest part: three full packets for each new one.
- Once a gateway is behind, **the failover machinery of its quiet terminals keeps it there.** Their keepalives are answered late, so they query the owner and its members. Those packets grow with the delay and the number of
  terminals, not with the orders, and batching cannot merge them. In the last column they are 43% of all datagrams, and twice those with new orders and replies.
- Quiet terminals also start TLS handshakes with members in advance, 0.02 per order, each of which costs as much as tens of datagrams.
