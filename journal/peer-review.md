# Review of the benchmark peers

A model that did not write the peers made this review. Its aim was to make them win `order_rate`, `handoff_delay` and the loss cases.

## Problem

At 30% loss every peer's delay was seconds or infinite, so any ratio target passed. HST also sent 2 to 4.5 times the payload, while no peer had redundancy.

## Result

One run of 5 s each, with 100 connections and 72 to 144 handoffs, built at -O2 on an 8-core virtual machine. HST keeps one log copy. Delays are p50 / p99 in ms, and bytes are
multiples of the payload. With so few handoffs, the p99 is one of the two largest samples.

| | 1% loss | Bytes | 30% loss | Bytes |
|---|---|---|---|---|
| HST | 4.3 / 8.8 | 2.0 | 10 / 26 | 3.8 |
| `tcp_pipelined` | 35 / 115 | 1.6 | | |
| `tcp_pipelined_x3` | 3.1 / 14 | 4.6 | 70 / 235 | 4.2 |
| `quic` | 36 / 98 | 1.4 | 296 / 585 | 1.8 |
| `quic_x2` | 3.8 / 34 | 2.8 | 121 / 236, invalid | 2.8 |
| `quic_x3` | 3.7 / 7.0 | 4.1 | 68 / 141 | 4.0 |

- At 1%, HST's p99 is 1/11 of that of the best peer with fewer bytes, or 1/8 against the best of the shorter runs below. It is 1/4 of `quic_x2`. With twice HST's bytes, `quic_x3` wins.
- At 30% and equal bytes, HST's p99 is 1/5 of the best peer's. The target of 1/20 holds only against peers without redundancy.
- At 30%, the p99 excess latency of *all* orders was 118 ms for HST and 93 ms for `quic_x3`. That includes slow connections and the start of the loss, which `handoff_delay` excludes.
  Which of the two causes it was not examined.

## Each option by itself

Single runs of 2 s with 20 connections and at most 56 handoffs, some at -O1. The p99 is then the maximum, so compare the medians. Runs marked * were on an overloaded machine or
had a late generator, and show only the order of magnitude.

| QUIC | 1% | 30% | Decision |
|---|---|---|---|
| CUBIC, as before | 38 / 92 | 5,900 / infinite* | |
| BBR | 36 / 71 | 329 / 1,067 | Removed |
| BBR2 | 36 / 95 | 285 / 511 | Nearly as good as the next row |
| CUBIC with a minimum window of 1 MB | 36 / 79 | 283 / 416 | Kept |
| Three transmissions, without that window | | 273 / 1,847* | |
| Three transmissions and the window | 5.1 / 12 | 92 / 159* | Kept |
| The same, and an ACK waits 1 ms for data | 6.1 / 23* | 114 / 209* | Saves at most 3% of the bytes |
| Four transmissions and the window | | 63 / 235* | 4.7 times the payload exceeds HST's limit |

ngtcp2 has no setting for the window, but it derives the initial and the minimum window from `max_tx_udp_payload_size`. This peer would not share a congested link, which favors it.

| `tcp_pipelined` | 1% | Bytes | 30% |
|---|---|---|---|
| CUBIC, as before | 39 / 70 | 1.6 | Infinite* |
| BBR, as before | 34 / 92 | 1.6 | 575 / infinite* |
| `rto_min` 40 ms; at 30%, 100 ms and BBR | 34 / 141 | 1.6 | 982 / infinite* |
| No `quickack` | 34 / 104 | 1.5 | |
| `initcwnd` 10,000 | 59 / 141 | 1.6 | |
| No tail loss probe | 40 / 122 | 1.6 | |
| Static RACK reordering window | 35 / 112 | 1.6 | |
| Each message on both of 2 connections | 31 / 60 | 3.7 | Infinite* |
| On 2 of 16 connections in rotation; BBR at 30% | 22 / 39* | 3.6 | 317 / 1,622 |
| On 3 of 16 | 13 / 33* | 5.2 | |
| Two transmissions of each packet | 2.3 / 32 | 3.1 | |
| Three transmissions, CUBIC | 4.6 / 11 | 4.5 | 66 / 639 |
| Three transmissions, BBR (kept) | | | 78 / 228 |

No kernel setting improved on the existing ones. The guess that a 1 ms `rto_min` causes the collapse through spurious timeouts was wrong.

Several connections (586000b, removed by 920df7c) lose to duplicate packets. At 2,000 orders/s and 1% loss, a connection waits for a retransmission almost half of the time, so its
copy of an order is late far more often than it is lost. That prototype also waited for all handshakes before a logon.

A QUIC application can send its datagrams repeatedly. TCP needs a tunnel or a queueing discipline on both hosts. The relay emulates both, and charges no CPU time or tunnel header.

## Other changes

| Finding, each in favor of HST | Change | Effect |
|---|---|---|
| Without loss, TCP used the host's congestion controller, here BBR | Reno | CPU per order at 30,000/s in four pairs: 22.7 to 21.8, 21.7 to 19.3, 21.8 to 20.9 and 23.6 to 23.2 us. The effect on `handoff_delay` was below the noise |
| In `handoff_delay`, the second TCP gateway opened its link, with a TLS handshake, in a measured round. One round is 2% of the samples | Two unmeasured rounds for all | With the link open, that round fell from 4.9-8.5 ms to 3.0-5.4 ms. Three further pairs of runs were too noisy to compare |
| HST's client acknowledges a reply with its next order, or after 250 ms. QUIC's sent a packet for each reply | The same rule, on paths without loss | Unproven: saturation rates of 21,000, 40,000 and 23,000/s became 30,000, 33,000 and 42,000/s |
| Only HST's server socket set `IP_PMTUDISC_PROBE` | QUIC's does too | Not measured by itself |

Clearing `TCP_QUICKACK` in the client before each order, so that its ACK is not sent within the server's system call, was faster in two of five pairs and was not kept.

## Left as it is

- **io_uring is still untried.** In one profile, epoll and descriptor lookups were about a fifth of `tcp_exported_keys`, which bounds the gain. The peers also do not prefetch connection state, as HST does.
- **Each sender's core runs the receiver's network stack**, on loopback and on veth. About half of the TCP server's core went to its terminals' receive path and ACK timers, and its own receive path ran on
  their cores. Only a network card shows the net effect on the `order_rate` ratio.
- **`handoff_delay` uses different relays** for HST and TCP. Runs differed more than the relays did. Confirm a claim to beat `tcp_pipelined` with `handoff_delay_loss_0`. There, HST's medians were
  3.9, 3.8 and 4.1 ms against 3.6, 3.2 and 3.7 ms, in the three valid pairs.
- **The eight handoffs of a round overlap**, so one stall of the machine can set the p99 of a whole run, for any implementation.
- **The loss cases start measuring after 1.3 s of loss.** HST adapts its redundancy in that time, while a peer's is constant.
- **Duplicates leave together**, so they do not help in `handoff_delay_loss_bursts`. Parity packets under QUIC would need fewer bytes than duplicates, and were not built.
- **A pipelined target logs held orders only after the source's state arrives.** Overlapping the two commits would save the peer at most one sync.
- **`tcp_tls` and `tcp_tls_reconnect`** were read and got Reno, but were not tuned, because `tcp_exported_keys` and `tcp_pipelined` are their tuned forms.

The traffic, the clock, the loss in both directions, the log and the verification are the same for all. On a clean network the measured windows are equal too: a terminal switches after 78 to 81 ms.
A late handoff counts as infinite, and no sample is dropped.
