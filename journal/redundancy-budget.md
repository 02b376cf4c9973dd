# One timeout, one loss estimate and one redundancy budget

## Problem

At e07677a, p99 `handoff_delay` in `venue` was about 600 ms, and nearly all of it was ordinary loss recovery of quiet terminals. They had too few packets to measure loss, so an order and its reply each left once, and a
handoff reset the RTT deviation to a quarter of the RTT, which doubled each timeout. Sixteen rules chose copies, symbols and timeouts.

All figures are from `hst_load` with 8 pooled seeds, unless they say otherwise. Times are p99 in ms.

## Result

| Case | e07677a | Now |
|---|---|---|
| `venue`: `handoff_delay` of all, retail, algorithmic terminals | 671, 753, 41 | 79, 81, 21 |
| Datagrams per order and gateway CPU: clean | 3.54, 21% | 3.52, 21% |
| The same at 30% loss | 15.1, 54% | 15.0, 46% |
| Datagrams per handoff in the drain | 112 | 77 |
| Steady 1% loss: `handoff_delay` of retail, algorithmic terminals | 81, 43 | 3.7, 7.2 |
| Datagrams per order and gateway CPU at 1% | 4.21, 24.0% | 5.13, 24.4% |

Both columns precede the new delay signal and scheduler, so they show this change by itself. The second also precedes the corrections under "Wrong guesses". Copies that leave at once share a send, so they cost little CPU time.

With the corrections, the scheduler and the failure detector, 4 seeds gave 88, 88 and 24 ms in `venue`, 97 datagrams per handoff, and 3.8 ms for each class at 1% loss. `recovery` had 99% goodput and normal latency 0.5 s after the loss.
Its algorithmic p50 during the loss was 34 ms, against 9 at e07677a and 39 with the new scheduler alone (3 gateways).

**Real processes miss the targets.** One run of `hst_bench venue` on 32 cores, with the new scheduler and the logs on tmpfs, had 133 ms over all terminals and 149 ms for the algorithmic class. At a steady 1% loss it had 61 and 74 ms.
Its p50 was 14 and 6 ms, and the nodes used 188 and 254 us of CPU per order. That suggests CPU queues, but the cause was not traced. `handoff_delay_loss_1`, `_30` and `recovery` have not run on real processes since this change.

## Protecting a quiet terminal

| Option | `handoff_delay`: all, retail | Retail `excess_latency`: p90, p99 | Clean: datagrams per order, CPU |
|---|---|---|---|
| Only the new timeout, and copies after a first timeout | 147, 154 | 70, 165 | 3.52, 21.0% |
| Also send every lone order and reply twice | 74, 91 | 24, 94 | 3.93, 22.4% |
| Instead the gateway's prior (chosen) | 79, 81 | 50, 86 | 3.52, 21.0% |

Both meet the target. Sending twice has the better p90, because the prior reaches a terminal only with its next packet, so its first order after the onset is unprotected. It costs 12% more datagrams on every clean day.
The commit "Send every lone message twice" has it. Not built: pushing the prior to all clients when it jumps, which is a burst of one packet for each idle connection just when the network fails.

The prior pools only gaps in incoming packet numbers, and thins those of busy connections. Otherwise clean colocated terminals, with 90% of the packets, would hide the loss of remote ones.
A gap is found up to seconds after its loss, so the prior outlasts the loss: in the first second afterwards `venue` has 6.2 datagrams per order, against 5.8 before this change.

## Wrong guesses

| Guess | Result | Now |
|---|---|---|
| A peer link needs no special treatment once its bypasses are gone | Its delay is a CPU queue and its loss is random, so the window fell to 2,400 bytes. `recovery` had 89% goodput and a p50 of 79 ms, against 9 | Queue delays are subtracted from RTT samples, and loss without a queue lets the window grow |
| A link's copies have the same price as a terminal's | They stopped at 6 ms of delay, and each commit then needed several retransmissions | A link's packet has a batch, so a sixteenth of the delay counts |
| The link's window then caused the remaining p50 of 53 ms | Eight times the window gave 54 ms, and four times the pacing credit 58 | The queue was in the gateway's output, which the delay signal did not cover. Sampling it gave 34 ms (3 gateways, one seed) |
| A cheaper packet, at a quarter of the queue delay, helps under overload | p99 1,354 against 848 | The whole delay |
| Every packet on a lossy path should repeat the unreceived bytes | At 1% and 50 orders/s, 5.8 wire bytes per byte against 2.5 | Only when copies in packets of their own do not suffice |
| One backoff suffices for a link's handshake | In bursts of 30% loss, one of 400 handshakes outlasted `prepare_timeout` | An answer ends the backoff, and repeated flights have copies |
| Redundancy must stop when the RTT shows a queue and half of the window is in use | `hst_study` at 4 Mbit/s: 663 with the rule, 518 without | Deleted |
| A run without loss shows the end of heavy loss | Late gaps of idle terminals broke every run | A CUSUM test |

## Rules that stay

| Rule | Without it |
|---|---|
| `OverflowDetector` | `RedundancyDoesNotSustainAFullQueue` has 162 overflows where 60 are allowed, and `hst_study` at 4 Mbit/s has 1,009 against 663. It now ignores reported queue delays, and no longer changes the shared estimate |
| The recovery window of commit 55e4eac | It was suspected of the `tcp_fairness` miss. Three alternating runs of 15 s on real sockets gave 1.69, 1.57 and 2.29 against CUBIC with it, and 1.45, 1.98 and 2.43 without. Against BBR: 1.28, 1.53 and 1.65, and 2.62, 2.02 and 1.43. It is not the cause |

## On 26 machines

One run of a tenth of `coldwater.toml` at 7cde405 had a p99 handoff delay of 940 ms in the lossy drain, and a median of 168 ms. That is no better than the release's full-size run, although the simulator predicts 88 ms.
In the same 2.5 s, the p99 of all orders was 336 ms. One sampled server machine was about 65% busy outside the loss. The cause of the gap was not traced. The simulator's CPU costs are estimates, and the drain still starts within 0.6 s whatever its size.
