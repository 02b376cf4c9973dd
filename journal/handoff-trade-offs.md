# Handoff trade-offs

Each alternative is in commit `1737a5c`, selected by `HST_VARIANT`, and was removed in `6853c25`. `hst_study` ran them in
virtual time, so the figures show the protocol alone, without CPU or disk time. An order case has 300 handoffs; a bulk case
has 30, with 1 Gbit/s offered. The client RTT is 30 ms unless stated. "Lossy" is 30% on all links. "Queue" is 4 Mbit/s with an
8 kB queue for orders, and 0.5 Gbit/s with 1 MB for bulk. Each row changes one thing.

## Who activates the target, and what happens to late data

p99 handoff delay in ms at 2,000 orders/s:

| Design | Clean | Clean, 230 ms | Lossy | Queue | Bytes per order, clean |
|---|---|---|---|---|---|
| **Source's vote, forwarding** | 0.3 | 0.3 | 70.8 | 13.8 | 294 |
| Client's vote alone (`client_vote`) | 30.0 | 230 | 212.5 | 35.2 | 274 |
| Reject late data (`no_forwarding`) | 30.1 | 455 | 82.4 | 35.2 | 285 |

Either one alone costs a client round trip, so the handoff needs both. The price is 7% more bytes: the client resends a round
trip of orders that were also forwarded. That resend is the 13.8 ms on the narrow link. Without it, a lost forwarded datagram
would cost another round trip. A bulk upload without forwarding sends 1.34 bytes for each byte instead of 1.06.

The target first told the client its commit vote at once. Waiting 5 ms for the source's vote saves 3 of 14 datagrams and costs
5 ms only when the source has failed.

## Copying buffers during prepare

Time from freeze to activation, p50 / p99 in ms, for a download:

| Design | Clean | Lossy | Queue |
|---|---|---|---|
| **Copy ahead above 32 KiB** | 0.5 / 0.5 | 0.7 / 35.5 | 0.5 / 1.6 |
| All after the freeze (`no_precopy`) | 3.6 / 4.7 | 46.1 / 106.6 | 14.5 / 15.6 |

Copying ahead also sends bytes that are acknowledged before the freeze, but only between servers.
In the queue case the late copy delivered more, 0.447 against 0.369 Gbit/s; its stall presumably empties the queue. Small
buffers fit in one packet with STATE, so they are never copied ahead.

Out-of-order bytes were first left behind. A lossy upload then resent nearly its whole window after each handoff and delivered
0.022 Gbit/s. Moving them gave 0.425.

## Congestion state

| Design | Download in Gbit/s: clean | Lossy | Queue | p99 delay, lossy, 20 orders/s | Clean, 230 ms, 2,000 orders/s |
|---|---|---|---|---|---|
| **Carry window and loss rate** | 1.000 | 0.442 | 0.369 | 86 ms | 0.3 ms |
| Restart (`restart_congestion`) | 0.093 | 0.069 | 0.083 | 446 ms | 33 ms |

Carrying costs overflow at a full queue: an upload sends 2.0 bytes for each byte at 10 handoffs/s, against 1.1. It was 8.3 while
a carried window started doubling again. We first blamed the window for a collapse to 0.17 Gbit/s on the clean network; the cause
was pacing credit that let 6 MB leave in one instant. The credit is now 256 KiB at most.

## Retry interval

An idle connection; p99 duration in ms, and the client's datagrams for each handoff:

| Interval | Lossy | Lossy, 230 ms | Datagrams, lossy | Datagrams, clean or queue |
|---|---|---|---|---|
| 1.5 RTT (`slow_retry`) | 496 | 3,455 | 16 | 11 |
| RTT/4, always (`baseline`) | 158 | 1,208 | 41 | 46 to 49 |
| **RTT/4, after the answer is overdue or loss was seen** | 159 | 1,208 | 40 | 11 |
| The same with RTT/8 (`fast_retry`) | 128 | 1,007 | 68 | 11 |

1.5 RTT breaks the 2 s promise. RTT/8 gains a fifth for 70% more datagrams, and datagrams limit a large drain
([drain-overload.md](drain-overload.md)). Waiting for evidence of loss costs connections that have none yet: with real
processes and loss that starts a second before the moves, p99 rose from 0.17 to 0.235 s (one run each, together with an 8 ms
minimum interval). At 230 ms RTT the wait is capped, to protect the promise, so a clean handoff still takes 50 datagrams.

## Redundant copies

Lossy network; the clean and queue cases send no copies and do not change.

| Copies | 20 orders/s: p99 excess latency, bytes per order | 2,000 orders/s |
|---|---|---|
| 0 (`no_copies`) | 350 ms, 768 | 356 ms, 365 |
| **3** | 47 ms, 1,444 | 49 ms, 835 |
| 6 (`more_copies`) | 11 ms, 2,153 | 115 ms, 1,009 |

Six copies lose on a busy connection. The first version copied only new bytes that fitted in the next packet; with 230 ms RTT and
2,000 orders/s its backlog grew to 35 s. Copying retransmissions and full packets too gave 1.6 s. That case is still the weakest.

## Two failures that the fault tests found on the way

- A peer link in a loss burst backed off so quickly that `vote_timeout` aborted a handoff. Its backoff is now a sixteenth.
- A peer-link handshake that took 4.3 s used up `prepare_timeout`. The client now gets its own. That was half a fix: 5 of 10,000
  further seeds still timed out in the handshake, so its repeat interval is now at most 60 ms.
