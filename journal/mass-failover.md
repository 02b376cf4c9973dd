# The failover of 10,000 connections

**Problem.** The target is the `failover_timeout` plus 0.7 s at p99. At full size the p99 was 1.6 s, and 14.6 s with account state. `scenarios/mass_failover.toml` took over 10 s.

**State.** `hst_load mass_failover` meets the target, with and without account state. **Real processes do not**: see [the second round](#second-round-the-steps-of-a-failover), which is the newest.

## Where the time goes

A call-graph profile of the five surviving nodes, with 5,000 connections and [pre-shared keys](pre-shared-keys.md), is flat: 18% in `sendmmsg`, 17% in TLS (two thirds of it on the workers), 8% in commits and 8% in `malloc`.
The fences and `request_resume()` take 2% and 1%. The terminals' processes used more CPU time than the nodes.

A capture of 2,000 failovers on loopback had, for each one, about 17 retransmissions and 5.5 status queries to the dead owner, 6 group queries, 7 replies, and 4.4 handshake packets from the client.
With 10,000 on four cores it was 10 queries and 7.5 handshake packets.

## The tail

With twice the CPU costs the load simulator had the same p99 as the real runs, 10.6 s, although its members were saturated for only 5 s. The clients' events showed why:

1. A member answered BUSY with a delay beyond the attempt's 1 s, so the client left before its turn. 5,625 attempts ended that way.
2. The second attempt did the same at the other member, for 2 s.
3. The third went to the dead owner for 3 s. The group had changed by then, so the fourth did too, for 4 s.

## Each change

`hst_load mass_failover`, seed 1 only: 10,000 connections at 20,000 orders/s, a timeout of 0.5 s, and RTTs up to 30 ms. All rows have pre-shared keys. The second column of figures has `--cpu-factor 2 --load 0.5`.

| Change, each by itself | p99 failover delay, s | On slow nodes |
|---|---|---|
| None | 1.49 | 10.55 |
| The first four attempts skip a silent owner's node | | 3.54 |
| The first BUSY extends the attempt's timeout | | 3.20 |
| Both | 1.49 | 3.20 |
| Every BUSY extends it. Not chosen: BUSY is unauthenticated, and a client would stay at one slow member | | 2.50 |
| Both, and the first confirmed fence goes to one member | 1.33 | |
| Both, and an admission node keeps resumed sessions for 2 s | 1.31 | |
| Both, and an admission node keeps them while it has a queue delay | | No effect: the queue is one of handshakes, which that signal omits |
| All four, with the 2 s only while resumes keep arriving (chosen) | 1.17; 1.24 with account state | 2.34 |

The simulator charges a handshake to the loop, where a real node has workers, and charges nothing for a fence or a row. With the venue's mix of mostly idle terminals, 10,000 connections had a p99 of 0.56 s before these changes, because they notice the failure over 6 s.

## Real processes

All 6 nodes and 4 terminal processes shared 4 cores of a host whose load was about 100. Every run was saturated, and invalid by its generator lag. No order was lost, repeated or in doubt. The runs alternated.

| p99 failover delay, s | Before pre-shared keys | With them and the changes above |
|---|---|---|
| Without account state | 14.0, 10.8, 9.7 | 11.6, 8.7, 8.4 |
| With it | 14.0 | 11.7 |

One earlier pair of runs had 10.1 s before and 7.8 s with the keys alone. Runs on all 32 cores were no faster, because other jobs used 24 of them.

## What stood in the way then

- **Two members do all the work.** The connection ID already spread the clients evenly, so "all resumes reach one member" is not a property of the choice. The real loops took about 0.5 to 0.7 ms for each resume and its orders on the disturbed host, and the target allows 0.14 ms.
  More needs resumes at nodes that are not members, to which a member sends the state in batches. That changes the protocol and its model.
- **A slow member keeps its half.** A client leaves it only after the first BUSY's delay and 1 s. We did not reproduce the full size's 14.6 s with accounts; the simulator gives account state only 5%.
- **Abandoned handshakes hold a slot** of `max_pending_handshakes` for 30 s, and beyond 3,072 a host gets only eight. Terminals behind one address could reach that. We did not see it.

## Second round: the steps of a failover

At full size the machine faults had a p50 of 0.62 to 0.83 s and a p99 of 0.86 to 3.4 s. `hst_load` now prints the steps. These are `failover --failover-timeout 0.5 --account-state 1 --fault 7`, with the venue's 667 terminals and RTTs, and two seeds.

| ms, p50 / p99 | Before | After |
|---|---|---|
| From the order to the final offset | 532 / 562; 720 in one seed | 334 / 559 |
| From there to the resume | 37 / 83 | 37 / 62 |
| Failover delay | 535 / 625; 725 in one seed | 338 / 562 |

The protocol was thus at its limit of the timeout plus one RTT, except in three places.

1. **The tail was one moment.** Every outlier had sent its order 2.0 to 2.1 s after the crash, so its fence met the change of the dead log's members. The newer group erased what the client knew of responsive members.
   It then ranked them differently, which can send the fence to the joining node and discards the early handshake. A reply now names its sender in the newer group, and the outliers are gone. About 2% of the quiet terminals notice the failure in each 100 ms then, so this alone can decide a p99.
2. **Late terminals measured the timeout again.** Most notice the failure seconds after the members. If all members report a silence of the whole timeout, the fence now follows the probe, which saves 200 ms.
3. **An account took two further commits**, FENCE and then RESUME, each forwarded to the leader. They are now one, as in an ordinary release. The model already lets a fence commit at any time, and a RESUME at any time after it, so it is unchanged.
   The median wait for the account fell only from 2.4 to 1.5 ms here. It is two server round trips, which took 35 to 100 ms each on the slow machines of the full size.

### Resumes of 1 s

The next full size had those three changes. Its faults had a p50 of 0.44 to 0.70 s and a p99 of 0.97 to 2.06 s, so **the expectation of 1 s was still missed**.
We joined the members' 445 slow resumes with the terminals' logs. Most had their final offset in time, and then took 1.0 to 1.2 s. Those were all quiet terminals, and came from all members and moments.
A client without unsaved bytes repeated its RESUME frame only with the ping of its first status query. With one lost packet, the simulator took 1,078 ms from the ClientHello to the RESUME, and now takes 78 ms.
We did not find why that packet was missing on a nearly lossless network, and the full size had not run with the fix when we wrote this. The p99 of 1.8 s needs a further cause: only 20 of those resumes took that long.

### 10,000 connections

| Change, cumulative; `hst_load mass_failover`, seed 1 | p50 / p99, s | Replies to queries, for each order |
|---|---|---|
| None | 0.71 / 1.15; 0.77 / 1.23 with account state | 0.71 |
| The three above, and no pending reply just before a fence's commit | 0.76 / **1.34** | 0.51 |
| No early fence while the member has a handshake backlog, and no repeated probe after both replies | 0.64 / 0.99; 0.68 / 1.04 with account state | 0.35 |

**Wrong guess.** We expected early fences to be free. Under a backlog they only let late clients overtake.

With `--rtt-factor 0.01 --load 0.5 --cpu-factor 3`, the simulator behaves like real processes on a contended host. There, 1,700 attempts failed as overloaded. The member slows down as its resumed sessions trade,
so its BUSY slots were too early, and returning clients were refused again and lost their turn.

| Change, each by itself | p50 / p90 / p99, s |
|---|---|
| None | 2.03 / 4.31 / 4.80 |
| An admission node keeps resumed sessions for 8 s instead of 2 s | 2.03 / 4.31 / 4.80 |
| A second BUSY has the shortest delay | 2.19 / 4.67 / 5.86 |
| Every BUSY extends the attempt | 2.00 / 3.77 / 4.69 |
| Returning clients may queue for 0.9 s | 2.15 / 2.87 / 4.68 |
| They may queue for 2 s, and the first BUSY extends the attempt by a further 1 s (chosen; two seeds) | 2.39 / 3.42 / 3.78 |

### What stands in the way

**The loops of the two members.** The target needs about 1,900 resumes a second from each, beside their orders. One real run on a nearly idle host had a p99 of 2.04 s before these changes, with both loops saturated.

| Share of a member's loop | Before | After, on a busier host |
|---|---|---|
| `sendmmsg`, half of it the wake-up of a terminal's process on loopback | 35% | 25% |
| TLS | 15% | 6% |
| Commits, fences and the state transfer | 10% | 17% |
| Receiving | 4% | 10% |

The TLS share fell because the workers now allocate the connection and export its secret, and take 48 first flights instead of 12. What remains is flat. Runs beside other jobs, at a load of 50 to 65, had p99s of 5 to 13 s with either version, and say nothing.
**The last alternating runs showed no gain, and may show a loss.** At a load of 25 to 49, the p99 was 4.3, 3.9 and 3.7 s before and 4.3, 4.9 and 5.5 s after, and with account state 5.9 and 5.1 s. The later program also has the send thread and other changes.
No idle machine was available, so repeat that first. If the loss is real, try 4 tasks for each handshake worker again: the workers share one `malloc` arena with the loop, whose lock took 6% of it.
Much more needs resumes at nodes that are no members. At the venue's 667 connections the members are far from this limit.

**At full size, a slow member keeps its half.** A failover has seven sequential round trips between the members, or five without account state.
