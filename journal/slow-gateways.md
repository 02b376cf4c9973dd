# Warm and slow gateways

The first four sections describe the ejection alone. [Warm gateways](#warm-gateways) and what follows replace its conditions and its hidden 0.7 s.

## Problem

A gateway that answers, but too late, kept its terminals for as long as it stayed slow. In the [full-size runs](full-size-runs.md) single orders waited for 42 s on machines with 40 to 70% steal.
Its own reports make it worse: QUEUE_DELAY extends each client's `failover_timeout` by 2.5 times the delay, so a client never suspects an honest slow owner.

## Options

`hst_load slow_node`, one seed each: one of five gateways gets a tenth of the CPU time that it needs, for 10 s. Each row adds to the one before, except the pause.

| Step | p99 of algorithmic orders | Goodput | The gateway's terminals are normal after |
|---|---|---|---|
| Nothing | Never answered | 85% | Never |
| A drain mark after 1.2 s, busiest accounts first | 16.5 s | 84% | The first handoff ended 14 s later |
| The same, and the gateway handles no further order (not kept) | 13.0 s | 84% | 10 s |
| Members propose a fence to the owner when a client asks | 17.8 s | 85% | 16 s |
| **Members depose the owner for that fence** | 0.9 s | 100% | 4 s |

**Wrong guess.** We expected handoffs to suffice once the busiest accounts went first, or once orders were paused. But each of a handoff's round trips waits in the same queues as the orders,
and its repetitions fill them. A fence that the owner commits waits there too. Only a step that needs nothing from the owner helps.

The members' part is two conditions in `HeldLog`. It is no new protocol: an election and a fence are safe at any time, and the simulator's server and account suites now eject gateways at random.
The owner's part, STALL instead of QUEUE_DELAY, is needed because members cannot reach a client that does not ask. It costs the owner one update of the directory, and works with released clients.

## Handoffs first

A failover is visible to the terminal, and one fence deposes the owner, after which all its clients follow. So the owner hides the first 0.7 s of its wait.

| Case | Without ejection | With it |
|---|---|---|
| A quarter of the needed CPU time | p99 5.2 s, goodput 94% | p99 0.8 s, goodput 100%; 484 of 672 connections failed over |
| A third | | Not ejected: batching keeps the p99 at 70 ms |
| `slow_machine`, p99 of orders in the rebalance and in the lossy drain | 527 ms and 2.7 s | 2 ms and 28 ms; 519 connections had failed over before |

We tried 100 ms and 400 ms as the limit of QUEUE_DELAY without the hidden 0.7 s. All three gave about 510 failovers in `slow_machine`, so a gateway that is ejected for a saturated machine
usually loses most connections by failover and not by handoff. **A full-size run on contended machines will therefore show failovers without an injected fault.**

The delay's baseline was first the lowest mean of an interval. A gateway that was slow from its start then hid its delay in two of three seeds, so it is now the shortest single latency.

An ejection also needs a latest delay of 400 ms. On a busy host, `group_failures_lossy` had lost a gateway for a delay of 229 ms, at 30% loss, and a later fault then met no handoff there. A delay that falls by a quarter restarts the 0.8 s, because the backlog of a pause lasts longer between distant servers. The tables above precede both conditions.

## The owner and its members deposed each other

At [full size](full-size-runs.md), 25 of 26 ejections caused 73 to 1,415 elections, and failovers of up to 23 s. An owner behind a slow machine has the CPU time to campaign at once, before the member has committed its fence.
`hst_load slow_machine --eject true` had shown that all along in its "group changes", which we had not read. An ejected owner now waits 1 s, which took that count from 265 to 7. The full size has not run again.

## Warm gateways

Runs 4 and 5 ejected 7 and 19 gateways, and 3,543 and 12,927 connections failed over without a fault. But 90% of a gateway's orders come from about 33 of its 667 terminals, so a few handoffs should suffice.

| Option | Verdict |
|---|---|
| An override for each moved account | A record each, and nothing tells it from an operator's. Not built |
| A lower weight | One record, but the hash selects the accounts: half of the connections for half of the load. Not built |
| The gateway decides alone | It cannot know that its peers have room. Not built |
| **One mark, which only keeps connections from arriving, and `ShedLoad` messages** | The placement is unchanged, so the reconciler treats the gateway as it does an unreachable one, and returns the accounts when the mark ends |

The signal is the delay against the peers' median. The order rate says nothing about a slow machine, and a batching loop is fully busy long before its capacity. The rate only protects a dominant account and sets the floor.

`hst_load slow_machine`, with 4 or 8 seeds, before the change of the next section. The figures are those of the lossy drain, except the failovers.

| | p99 of algorithmic orders | p99 handoff delay | Failovers |
|---|---|---|---|
| No controller | 1,254 ms | 1,821 ms | 0 |
| Ejection alone, without the simulator's link socket | 710 ms | 1,309 ms | 535 in one seed of four |
| Warm mark first | 24 ms | 826 ms | 0 |

There was no failover either with stalls of up to 0.5 s, with account state, or for a gateway with a third of its CPU time at 30% loss. A machine that passes a fifth of its datagrams was ejected in one seed of four.

**Precedence.** Real nodes already read their links from a socket of their own, which the load simulator now models. What still waited was READY, behind the connection's own orders.
From a queue delay of 50 ms on, a leaving connection's packets therefore join the class of handoffs. That gained nothing that we could separate from noise with real processes, whose CPU limit varied between runs.
Handling those packets on arrival instead made no difference in the simulator. We spent three wrong guesses on a simulated node that seemed to starve its input or output; the simulator had charged disk work to the socket's quantum.

## The first full-size run with warm marks

It had no ejection and no failover without a fault, but a p99 handoff duration of 3.05 s. About 90 gateways became warm, and their 297 requests selected 10,085 connections.
On four machines with 40 to 68% steal the delay outlasted the busy accounts, so batches of 64 quiet ones followed. They gained nothing, and about 760 moves were aborted, most of them probably by their 5 s timeout. Each of those counts as an infinite duration, of 880 that the p99 allows.
After 2 minutes the accounts returned to machines that were still slow.

Now quiet accounts stay below a floor, 12 moves run at a time, the timeout is the usual 30 s, and a mark lasts 5 minutes. The simulated slow machine then moves 11 to 33 connections. These changes were not separated, and precede the next full-size run.
Continuing a request with quiet accounts moved 420 in one seed, because its rates were from the ramp at the start; only busy accounts continue one.

## The fence as the last step

A gateway is ejected only if its own queue is long and its handoffs do not complete. One that waits for commits gets 10 s, because the fence and the resumes would wait for the same members.
An ejected gateway then sends STALL to all its clients at once, since a quiet one would otherwise notice only with its next order.

That exposed a bug: a client that had consented to a handoff spaced its probes by the source's queue delay, so it reported the source's fence to the target 3 s late.

| `hst_load slow_node`, 4 seeds | p99 of algorithmic orders | Normal after |
|---|---|---|
| Shedding, and then the old ejection | 3.6 s | Over 4 s |
| STALL to all clients | 3.6 s | 3.75 s |
| A probe at the source's loss | 1.3 s | 1.9 s; 2.2 (1.25 to 2.75) with 8 seeds and a longer fault |

Real processes: `slow_node.toml` with 4 gateways of 3,333 orders/s, on 4 cores of a busy host, and a limit of 7 s. A gateway needs about 30% of a core.

| Share of a core | Result | Longest wait of an order |
|---|---|---|
| 4%, `eject_slow_gateways = false` | | 6.9, 6.9, 6.7 s: the whole limit |
| 4% | Ejected | 2.9, 3.8, 2.6 s; 3.2 with account state; 3.6 after the change to 12 moves |
| 6% | Slow handoffs; ejected after 4 s in one run of two | 6.7, 4.1 s |
| 7.5 to 10% | 39 to 234 handoffs, no failover | 0.5 to 1.3 s in four runs; 6.1 s with account state at 8% |

## What stands in the way of 2 s

With 4% of a core, one iteration of the loop takes 300 to 700 ms. The gateway needs two of them to report its delay, two more to show that no handoff completes, and two to learn of the ejection and tell its clients.
A shorter quantum on a throttled node, or members that tell the clients, would save about a second. Fencing without trying handoffs would save 0.6 s, and bring back the failovers of runs 4 and 5.

Between 6 and 8%, the queue delay stays below 400 ms while orders wait for over a second, so the 3 s rule does not apply. We left that threshold, because the slowest machines at full size reported up to 107 ms when they were marked, and we have no later figures of them.
