# A move took 30 s after its cutover

**Found by** the `mobile` scenario ([fault-scenarios.md](../fault-scenarios.md)).

**Symptom.** The client changed its address or exited just after the cutover. `hst ctl move` or a drain then ran for `liveness_timeout`, although the target had long been the owner.

**Cause.** The source closes only when the target and the client have both confirmed the commit, and it could no longer reach the client.

**Fix.** After 4 s, a `Server` no longer waits for the client if the target has confirmed. That is safe: a client that has consented probes the target until it learns the outcome, as it does if the source crashes then.
Without the target's confirmation the source still waits. The 4 s count the scheduler's checks, so a paused source does not give up when it wakes.

**Cost.** Such a handoff ends as `kHandedOffUnconfirmed`, and counts as infinitely long in a report.

**Tests.** `HandoffConfirmationTest`, and `test_move_ends_promptly_if_client_exits_at_cutover` on real processes.
