# Commits and drains at 30% loss

## Problem

`lossy_drain` took 16.7 s instead of 10, and `unpaced_drain` moved 2,516 of 20,000 connections in 27 s. All figures are from `-O2` builds on one 8-vCPU AMD EPYC VM, one run each unless stated.
Its speed varied: the same logons took 26 to 38 s.

Temporary counters by frame type, RTT and commit histograms, and each process's run-queue time showed this in `lossy_drain`:

- The profile was flat. A datagram cost about 50 us in terminal, proxy and node together, so the machine carried 140,000 per second.
- 90% of them were on client links: 25 per handoff and 6 per order.
- Every process waited for a core for two thirds of the time, while more than one core was idle.
- A commit took 78 ms on links with an RTT of 19 ms. A batching link sent each copy in the *next* batch, and its overflow detector suspended them.

**Wrong guesses.** We suspected the peer links' datagram count, which was a tenth of the total. We expected fewer datagrams to be the cure, but the released commit sent more and drained a third of the
scenario in 3.4 s against 7.5 s. A send and its wake-ups are what costs, and a loss that waits for a timeout.

## Copies in one send

Copies now follow their original at once, so they share one segmentation-offload send. The table counts the handoffs, of 6,800, that were complete 3 s into a drain of a third of the terminals. Each row adds to the one before.

| Variant | Handoffs | p50 commit, ms |
|---|---|---|
| No needless path responses, bare ACKs or repeated outcomes; a cheaper proxy | 3,416 | 19 |
| Each link datagram three times, without link batching | 4,121 | 14 |
| Handoff packets too | 4,519 | 14 |
| Orders, ACKs and keepalives too | 5,053 | 10 |

We rejected the last row, because it triples thin streams exactly when a network is congested. Identical datagrams also hide the loss rate from both ends, so the chosen copies have their own packet numbers.
With paced commits and link batching they gave 5,600. The rejected variants were prototypes and were not committed.

| In virtual time | Before | After |
|---|---|---|
| Sends per lossy handoff | 53 | 21 |
| Its datagrams, and those at the client | 54, 26 | 58, 22 |
| p99 duration at 30 and 230 ms RTT, ms | 181, 1,283 | 201, 1,051 |
| p99 order latency with 20 ms of queue on lossy links, ms | 154 | 39 |

A burst of losses takes a message with its copies. With a repetition after 240 ms, P5 at 230 ms RTT and bursts of three was 1.97 s; after 120 ms it is 1.83 s. Without offload, copies cost a send each again.

## Waiting for a core

| Finding | Change | Effect |
|---|---|---|
| Eight proxies and eight terminal processes competed with the nodes, and credit throttled at 60 ms of queue | One such process per core, nodes at a lower priority, 150 ms, and fewer bare ACKs | First pass, 8.6 s. Not measured separately |
| The kernel kept those processes on few cores | They are pinned | Pinning all 64 nodes too, with two shards per core, was worse: 17,400 handoffs in 28 s against 29,400 in 24 s |
| Slices shrank and I/O rounds ended because the process was preempted | Slices shrink only for failover clients; a round has 256 datagrams | p95 ingress delay 20 to 110 ms instead of up to 440. Two attempts to tell preemption from a slow CPU failed the overload tests |
| A terminal process ran thousands of timers per iteration | At most 256 under a backlog, each after reading its socket | p99 generator lag 35 ms instead of 1,099 |
| A link carried about 2 MB/s behind a snapshot | A window of at least 512 KiB at 10% to 50% loss | Longest sampled commit of `group_failures_lossy` 0.3 s instead of 2.5. Two simulator models did not reproduce it, so it has no test |
| One spike cut the credit to 25 handoffs/s, and made each repetition wait 1 s | A minimum of 2,500, and at most 120 ms after a known loss | One pass in four runs before the last step, and eight in ten after it. The VM was slower during the former |

## Results

| Scenario | Result |
|---|---|
| `lossy_drain`, ten runs | 8.3 to 9.6 s. The p99 duration was 0.53 to 1.38 s in eight, and missed its limit with 2.01 and 2.28 s in two |
| `unpaced_drain`, three runs | All connections move in 10.3, 14.1 and 16.6 s; the logs take 9.0, 17.0 and 5.2 s more |
| `distant_drain` | p99 duration 1.44 s |
| `owner_failures_lossy`, `group_failures_lossy` | Passed two of two and three of three complete runs |

[A later entry](drain-tail.md) traces the slowest handoffs.

**Limits.** Orders and keepalives need about 70,000 of the 125,000 sends per second that this machine manages, so we estimate 9 s as its least for `unpaced_drain`. Its tail is link handshakes, and
repair rounds that each open one. Scaling the rounds' timeout with their reply time gained nothing that the noise let us see. Snapshots and repair still share a stream with APPEND.
In `group_failures_handoffs` and `group_failures_lossy`, the `move` that follows the restart of all nodes runs at up to four times its rate.
