# Overload during a lossy drain

**Problem.** An unpaced drain of 20,000 connections from 30 gateways, at 30% loss and 26,667 orders/s, took 9.4 s on 32 cores. On a
busy 8-core machine it collapsed: 988 handoffs in 16 s, and later 14,000 aborts. The profile was flat, with 63% in the
kernel. The machine carries about 200,000 datagrams/s through the proxy; a lossy handoff needs about 85 with the peer link and the
terminal's probe order, and an order 10. Once queues exceed the RTT, every timer repeats, which sustains the queues.

| Change | Result (one run each) |
|---|---|
| At most 128 attempts overdue for up to 40 ms, per source | The collapse above: 30 sources may still start 96,000 attempts/s. 4.9 s on 32 cores |
| A congestion window on attempts, and no copies from the second probe on | 10,444 handoffs in the same 16 s on 8 cores. On 32 cores with heavy steal time, 6.0 s and no overload drop |
| Timers follow the latest RTT sample; 6,000 orders/s | 3,957 handoffs in 9 s instead of 3,393, on 8 cores |
| An attempt is late after 4 RTT + 50 ms, or 5 RTT + 125 ms | Too cautious: the window stayed near its minimum because of delay that orders caused, and the paced `lossy_drain` fell 7 s behind |
| Late after 5 RTT + 300 ms | Chosen |

A plain concurrency limit would make a drain of 230 ms clients take many round trips, and would let silent clients block it. So an
attempt counts only during its first 100 ms and during its first second of being late.

**Limit.** The drain is bound by kernel time per datagram in terminals, proxies and servers, which all share one machine. 20,000
handoffs in 2 s need about a million datagrams/s, each sent and received twice.

**Wrong guess.** Overloaded runs hung for 90 s at the end. We blamed a probe timeout that followed a smoothed RTT of many seconds.
That was a real defect and is capped at 1 s now, but the hang remained. The cause was a FIN that reached the frozen source after
STATE had left: the source's commit acknowledged it, and if the forwarded copy was lost, the target never saw it. 13,000 simulator seeds
had missed that window of a millisecond, so the simulator now often ends the stream just after the client consents.

**The threshold is a trade-off.** Three alternating runs of the unpaced drain on 32 cores, after the choice above:

| Late after 5 RTT plus | Drain | p99 background latency |
|---|---|---|
| 125 ms | 2.5, 2.9, 3.4 s | 0.5 to 1.0 s |
| 300 ms | 4.2, 4.7, 5.2 s | 1.3 to 1.9 s |

With 300 ms the bulk finishes no sooner, and overload leaves stragglers. With 125 ms, four sources on a busy 8-core machine missed the 2 s
promise in `lossy_drain`, which 300 ms kept in later runs; those runs were not alternated. The promise ranks above the target, so 300 ms
stays for paced moves.

**An unpaced drain has its own threshold.** Three alternating runs of each variant on 32 cores, of which the first had much steal time:

| Variant | Drain, s | p99 handoff duration, s |
|---|---|---|
| Late after 5 RTT + 300 ms | 5.56, 5.07, 5.12 | 3.76, 2.87, 2.90 |
| Late after 5 RTT + 100 ms (chosen) | 3.56, 2.25, 2.35 | 2.72, 1.96, 2.00 |
| The same, with a window that starts at 24 and can fall to 16 | 3.33, 2.61, 2.61 | 3.05, 2.11, 2.26 |
| 300 ms, and an attempt counts for its first 500 ms | 4.17, 2.74, 2.87 | 3.10, 2.28, 2.16 |
| 300 ms, and repeat intervals that grow three times as fast | 5.38, 5.44, 4.71 | 3.29, 2.63, 2.48 |

At the peak, proxies used 8 cores, terminals 8 to 9 and nodes 9 to 12, with single threads at 80 to 90%.

The first version applied 100 ms to every unpaced move, and failed `paused_source`: silent clients filled the window sooner, so only 33 of 100
other handoffs had started. The lower threshold therefore applies only to an unpaced drain, beside which a node has no other requests.

## Staying below capacity

Traces of the unpaced drain showed that the window reacts too late. The 30 sources started 7,000 handoffs in the first 0.4 s, and 16 in the next
0.6 s, while retransmissions sustained the queues. Six alternating runs of each variant on 32 cores, median and range:

| Starts spread over | Drain, s | p50 handoff delay, ms | p99 handoff delay, ms | p99 background latency, ms |
|---|---|---|---|---|
| 0.6 s | 2.56 (2.30-3.31) | 47 (40-54) | 785 (692-981) | 634 (508-810) |
| 1.2 s | 2.52 (2.10-2.79) | 29 (22-33) | 606 (514-663) | 418 (321-545) |
| 1.5 s (chosen) | 1.93 (1.77-2.97) | 15 (8-30) | 468 (449-604) | 306 (302-505) |

The outcome is bimodal: a run that never builds a queue ends 0.3 s after its last start, and any other takes up to 1.5 s longer. A drain on an idle,
clean network pays for this with up to 0.9 s, during which its connections trade normally. A slower machine still overloads, and relies on the window.

A fixed 1.5 s would break P5 for distant clients, because the duration counts from the command. So each connection's spread is what its RTT
leaves of 2 s, down to 0.3 s. Moves keep 0.6 s: their callers wait for them, and most have one source.

Checking that showed an older problem. With 667 clients at 230 ms, the initial window of 64 allowed 640 starts per second until the first completion:

| Unpaced drain at 30% loss, on 8 cores | p99 handoff duration, s |
|---|---|
| Before | 1.88, 1.96 |
| A spread that follows the RTT, at least 0.6 s | 2.00, 2.01 |
| At least 0.3 s, and an initial window of 128 (chosen) | 1.58, 1.58, 1.61 |

The two changes of the last row were not measured separately, and the table before it used the window of 64.

**Wrong guess.** The last handoffs of a slow run often shared one peer link, so we blamed a probe timeout that follows the inflated RTT. Bounding it at the
minimum RTT plus 42 ms gave 2.53 s (2.02-2.94) against 2.74 s (1.99-2.92), with the same tail, so that one-line change was dropped. A first comparison
of variants had up to 680 s of steal time per run and was discarded; it also tried a young period of 300 ms, and faster peer-link backoff with fewer copies.

## Effects on tests

- **`paused_source` (`bf511f6`).** Late attempts filled the window just before the pause, so too few were in `offering`, and the class
  `voted_abort` now starts 0.2 s later. A model that did not write that change read it: the faults, their durations and the earlier
  expectations are unchanged, and two expectations are new. The schedule avoids a real cost: late attempts can delay others by up to 1 s.
- **`RecoversALossPromptlyAfterSecondsOfQueueingDelay`.** Its first drafts failed even with the cap, once because a long cut let a
  keepalive restart the probe timer, so its timing changed before the first commit. The committed test fails without the 1 s cap.
- **`DrainCompletesWithAnOverflowingSocketBuffer`** counted 0 of 148 moves when a node saw its drain mark before the request. Copying the
  earlier count gave 107. The drain now counts all of the node's moves since the mark. The test is unchanged.
- **`fetch_content_test`** runs alone, because it compiled on every core while a dissector test exceeded its timeout. No timeout changed.
