# A default drain missed P5 on busy machines

**Found by** an independent model that ran `unpaced_drain.toml` on 32 cores: p99 handoff duration was 2.3 to 2.9 s. The docs had narrowed P5 to paced drains.

**Cause.** Each of 30 gateways started its 680 handoffs within 0.6 s, at 30% loss, which is more than the machine can finish. Every step then waited about 100 ms for a core, and repetitions added to the load.
A target's credit does not help: the offers wait for it within their duration.

**Fix.** Once a node has had a queue delay during an unpaced drain, it keeps at most 32 of its moves in progress, or a sixteenth of all if that is more. It postpones the last one by at most 5 s.
A postponed connection trades at its source, and its client knows nothing of the move.

**What the metric counts.** A handoff's duration still runs from its scheduled request until both confirmations. As in a paced drain, the time before that request is part of the drain's duration and not of the handoff's.
Moves that the node did not postpone still count from the start of the drain. A drain of distant or suspended clients on idle nodes is therefore measured as before.

**Rejected.** A window that applied only while the delay lasted released all overdue moves at each gap, and gave a p99 of 1.8, 2.0 and 2.8 s. A window without the condition would make live terminals wait behind suspended ones, and hide that wait. A slower fixed pace would lengthen every drain.

**Cost.** An overloaded node starts its last move up to 5 s later.

**Test.** `OverloadedDrainTest.StartsNoMoreHandoffsThanCanFinish`. The measurements are in [fix-costs.md](fix-costs.md).
