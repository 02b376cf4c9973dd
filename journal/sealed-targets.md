# Handoffs to a node whose log is sealed

## Problem

In the [audit](replicated-audit.md), a gateway woke from a pause of 37 s, took handoffs for 2.1 s and then restarted, which failed 15 healthy connections.
The server already refused offers without a quorum. But a quorum meant that the members answer heartbeats, and former members of a sealed log answer them too.
A partition of the same length had the same effect without any pause.

## Options

| Option | Result |
|---|---|
| Refuse after a pause until a quorum has answered | Not built: those answers are the heartbeats that misled the node |
| Refuse while the oldest batch is older than `member_timeout` | Not built: an idle node has no batch, and an overloaded one with an open log would refuse |
| Commit a record before each vote | Not built: each handoff would cost another commit |
| After a pause of `member_timeout` or a lost quorum, `can_commit()` is false until a new entry commits | Chosen. It costs one commit for each outage, and nothing otherwise |

The endpoint checks `can_commit()` at OFFER and again at STATE, because the pause can lie between them. Programs without a `Server` are then covered too.
The threshold is `member_timeout` and not `liveness_timeout`, because a stopping member seals the log of an owner without connections that early.
With 30% loss on the server links, 500 ms syncs and 30 pauses of 1 s, the target could commit throughout.

A connection that has already moved cannot be saved by the target. Its source has released it, and the client's ticket names the sealed log, whose members answer that nothing was delivered.
Continuing in a new log would contradict that final offset. Only the client's own resume continues it.

## A wrong guess

The first two tests passed without the fix: on a fast link, the node learns of the seal almost as soon as it reconnects. They fail once the seal arrives behind a snapshot of 250 kB at 1 Mbit/s.
What delayed it in the audit was not traced.
