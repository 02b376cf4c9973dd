# Delay that is not the connection's own

## Problem

In the first run with 400,000 terminals (commit `a6c6ad5`) the p99 excess latency was 50 ms, but the largest grew from 0.3 s to 43 s
during the first minute, on a network without loss. Only the class with busy connections had it: p99.9 was 30 s, against 0.6 s for
the others. The run at a tenth of the size showed nothing; its largest latency in that phase was 84 ms.

The congestion controller shrank the window in every window-limited round whose lowest RTT was 2 ms above the minimum. With about
10 ms of varying delay from the tunnel and busy hosts, that was nearly every round. The escape at the smallest window, which resets
the minimum RTT, lasted only until the next low sample. A connection that had filled its window once kept a backlog, and so stayed
window-limited.

## Reproduction

`PerformanceTest.DelayFromOtherTrafficDoesNotStarveABusyConnection` sends 10,000 orders/s for 10 s and draws a new one-way delay
every 40 ms. The figures are the largest lag of the replies, in virtual time.

| One-way delay | Before | After |
|---|---|---|
| Uniform, 1 to 13 ms | 0.026 s: not reproduced | |
| Log-uniform, 1 to 25 ms | 0.38 s | |
| Uniform, 1 to 26 ms (the test) | 7.1 s | 0.054 s |

## Options

| Option | Result |
|---|---|
| Hold a raised minimum RTT for some seconds | Reasoned only: the window can settle above the smallest size, and then nothing raises the minimum. |
| Ignore delay below 64 KiB, also with loss | With 30% loss and 1 to 13 ms of delay the lag fell from 0.70 s to 0.25 s, but a thin stream sent 1.35 times the rate of a link with a 4,000-byte queue, and `QueueOverflowReducesTheSendRate` failed. Not committed, as it failed a test. |
| Ignore delay below 64 KiB in rounds with under 2% loss | Chosen. Bulk rates on clean, lossy and short-queue links did not change. |

A permanent floor would hide a path whose RTT has grown, so after 32 delayed rounds the window falls as before and measures the
minimum again. The cost is that a bulk sender can keep 64 KiB in a slow link's deep queue, which is half a second at 1 Mbit/s.
Varying delay together with loss still shrinks the window.

At full size, p99.9 of the busy class over the whole run, faults included, fell from 30 s to 0.8 s and 1.1 s in two runs. Those
runs also had other changes and more vCPUs.
