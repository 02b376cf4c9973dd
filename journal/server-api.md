# The server API

**Problem.** `hst node` ran only `orders` and `echo`. A gateway with other logic needed 280 lines copied from private source and still could not be drained.
Drains ran only on real sockets, so no simulation covered them. The options below were compared by reasoning; only the chosen ones were built, and no speed was measured for them.

| Question | Options | Choice and reason |
|---|---|---|
| Who consumes input? | The session calls `peek()` and `consume()`; the handler returns one message's size | The return value. No call sequence can answer an order without recording it, and the server can count orders, limit their rate and end a turn between two of them. It costs a virtual call per order |
| A write while frozen | Reject it; forward it to the target; hold it | Hold it, and return it if the session leaves. Rejection makes every caller retry after an abort. Forwarding delivers bytes without the state change that belongs to them, such as a FIX sequence number, and does not survive a crash. Held bytes and state changes stay or vanish together, so one cursor in the state covers handoffs and resumes |
| `finish()` and `close()` while frozen | Pass them to the endpoint, which forwards them; hold them | Hold them. A forwarded finish would end the stream cleanly without the held bytes before it |
| Where do writes go? | Straight to the send buffer; to a queue that is flushed after the turn | The queue, at the price of one more copy. Writes outside handlers then reach the endpoint together with their state record, and a handler that throws leaves no partial reply. Sessions borrow one buffer, so an idle one holds none |
| Timers | Callbacks that each owner sets again; keys that move | Keys. A timer that the application forgot to set again would be lost silently, and only after a handoff |
| State for a resume | A checkpoint per turn; changes that the application records; replaying the input | The whole state by default, which cannot be wrong, and changes by choice of base class. Replay needs deterministic handlers and misses writes from outside. Even the whole state is logged as an item of a change, because a checkpoint would repeat up to 1 MiB of queued output for each order |
| Where is the state version checked? | At the offer; with the state | With the state. The offer does not say whether it carries a logon, which has no version, so an admission node of the old release could not have served gateways of the new one |

**A refusal that concerns one connection.** A refusal makes a source avoid that target for 500 ms. With state validation, one undecodable session would have
stalled the whole drain again and again. `kInvalidState` therefore delays only its own request, by 1 s, because each attempt freezes the connection.

**What replication broke.** With three copies as the default, seven existing process tests failed.

- Three saw `draining` where they expected `drained`. One of them exposed a real race: `hst ctl drain` saved the mark after its request, so a node could
  report that it was drained before it knew that it had to give up its logs. The request now sets the mark.
- Three paused, restarted or never started a majority of a cluster of two or three nodes, and one expected a node to exit when its disk fails.
- Related to those, `ready` cannot wait for a log group, because scripts start nodes in turn and wait for each. `/readyz` reports the quorum, and `hst up` waits for all groups.
