# Two drained nodes that stop together can leave a log dependent on one

**Found by** an independent model testing [the vote of a stopped drained node](stopped-drained-voter.md). It is open, and precedes that change.

**Symptom.** Of four nodes, two are drained and get SIGTERM together. A restart of a third before their removal blocked all accounts in 3 of 5 runs.
If the third crashes just before their stop, both exit with status 0, and their removal blocks all accounts.

**Probable cause, not fully traced.** The owner replaces the stopping voter by the other drained node, whose own stop it has not heard of yet. That node exits as a voter, or before it learns that it is one.

**Possible fix, not tried.** A removable node could be barred from replacing another that is stopping.

**Avoiding it.** Stop drained nodes one at a time.

**Tests.** `TwoDrainedNodesExpectedFailureTest`.
