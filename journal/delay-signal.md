# One delay signal and one scheduler

## Problem

A node estimated its load in five ways: the wait in the ingress queue, the lateness of its timers, the socket's backlog, the length of an iteration, and a hold on queries after a backlog.
Work was counted in nominal time, which an adaptive slice corrected, but only after the node had served a client with a `failover_timeout`. That mode existed because
a wait for a core counted as work, so slices shrank exactly when their fixed costs mattered most.

All simulator figures are from `tests/simulation/overload_test.cpp`, whose limits did not change.

## The signal

The kernel's receive timestamp replaces the first three estimates. The question was how to filter it.

| Filter | Result |
|---|---|
| The fading peak, as before | Rejected by reasoning. The socket's wait now counts, so each 10 ms pause of a VM would make every client batch for 40 ms |
| The lower of two consecutive rounds | Rejected by reasoning. On a shared core, one late round is followed by many prompt ones |
| The longest wait that has occurred twice | Chosen |
| The same, limited to 1 s | On a tenth of a core, 15,373 orders still waited 15 s after a surge, against 7,528 without the limit. The server postpones its own probes by the signal, and its real queue was 2 to 8 s |

A drop at the node's own socket has no field on the wire. The right reaction to it and to a delay is the same, fewer and fuller packets, so drops make the delay grow.
In the test with overflowing sockets that changed little: 15,373 waiting orders with it, and 15,729 without. It matters only where a small socket keeps the wait below 6 ms.

## The scheduler

Each class has a quantum of the thread's CPU time, so a wait for a core shortens no round and the mode is gone. The adaptive slice, its addition for deferred clients, the two shares, the
hold on queries and four limits on datagram counts went with it.

| Case | Before | After |
|---|---|---|
| Orders/s in the first 2 s at four times the capacity, a tenth of a core, overflowing sockets | 575 | 1,924 |
| The same on a twentieth of a core | 248 | 2,124 |

**Wrong guess.** At first that test failed: its backlog outlasted the 15 s. We suspected retransmissions that fill one gap per packet, but filling the packet left 6,735 orders waiting instead of 7,528.
The cause was stale probes: each connection had 30 to 100 of them queued, so a round over 4,000 connections took seconds, and they all kept probing meanwhile.
Turns of 12 datagrams fixed that test, but sent more replies, so goodput on a quarter of a core fell from about 17,000 to 13,137 orders/s. Skipping the packets without data that have been repeated since passes both, with 19,072 orders/s.

**Replies to queries.** The quantum measures handling, but a query costs mostly its reply. The load simulator showed the effect where each datagram also costs 40 µs of network time, which the tests above do not model:

| Rule for queries, 4 to 8 seeds | p99 failover delay | Goodput at 30% loss, `failover_timeout` 100 ms |
|---|---|---|
| Before this scheduler | 0.9 s | 90% |
| Only their quantum | 5.2 s | 72% |
| None while cleartext replies are unsent | 4.8 s | 84% |
| None while any output is unsent | 0.51 s | 98% |
| The same for established connections too | 0.47 s | 98% |
| One while any output is unsent (kept, because a busy member must still answer) | 0.47 s | 98% |

## Batching by load

The interval of a sixteenth of the clients' RTT is deleted. We tried replacing it by four times the mean wait of a datagram (the commit "Measure one delay, and schedule input by CPU time").

| p50 and p99 excess latency in ms; 52,200 orders/s on six gateways that saturate 8 shared vCPUs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| By client RTT | 19.7, 142 | 19.8, 218 | 19.1, 359 |
| Only by uncommitted batches (kept) | 14.0, 176 | 14.8, 68 | 13.2, 344 |
| Also by the mean wait | 15.7, 156 | 15.7, 83 | 10.5, 196 |

The nodes' CPU time was 25 to 27 s in all nine runs. In the load simulator's `recovery`, factors of 0, 4 and 8 gave 67.8%, 67.5% and 67.0% CPU. A commit already waits for a core four times, so
the rule for uncommitted batches follows the same signal, and that of the members too. The second rule was removed.
