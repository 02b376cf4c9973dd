# Ejecting a slow gateway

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

## What stands in the way of 2 s

Detection takes 1.2 to 1.4 s, because the backlog of a pause must not cause an ejection. A client then still has the timeout of the last QUEUE_DELAY until the owner's next packet reaches it.
That was 2.5 s; a client now extends its timeout to at most 1 s, which took the p99 above from 0.9 to 0.7 s. A gateway that saves no order at all reports its queue delay instead.

## Not built

Moves off a gateway that is busy and not slow, a command for an ejection, a check that the members have room, and skipping an account that also has a connection which cannot resume. Such a connection waits for its handoff.
