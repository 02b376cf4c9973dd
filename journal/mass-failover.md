# The failover of 10,000 connections

**Problem.** The target is the `failover_timeout` plus 0.7 s at p99. At full size the p99 was 1.6 s, and 14.6 s with account state. `scenarios/mass_failover.toml` took over 10 s.

**State.** `hst_load mass_failover` meets the target without account state, and misses it by 0.04 s with it. **Real processes have not confirmed that**: no run had enough cores.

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

## What stands in the way

- **Two members do all the work.** The connection ID already spread the clients evenly, so "all resumes reach one member" is not a property of the choice. The real loops took about 0.5 to 0.7 ms for each resume and its orders on the disturbed host, and the target allows 0.14 ms.
  More needs resumes at nodes that are not members, to which a member sends the state in batches. That changes the protocol and its model.
- **A slow member keeps its half.** A client leaves it only after the first BUSY's delay and 1 s. We did not reproduce the full size's 14.6 s with accounts; the simulator gives account state only 5%.
- **Abandoned handshakes hold a slot** of `max_pending_handshakes` for 30 s, and beyond 3,072 a host gets only eight. Terminals behind one address could reach that. We did not see it.
