# The wait for revocations masked four scripted cases

**Found by** a model reviewing the changed tests.

**Symptom.** `unheard_member_returns_owner_empty`, `unheard_member_returns_holder_empty` and `unheard_member_runs_alone` passed, but their feed reported every running node as unreachable.
It therefore could not have trusted a node that lacks the log, which is the bug that they look for. The first machine of `machines_staggered_start` has the same empty disks.

**Cause.** A node with an empty disk now [serves nobody](empty-majority.md) until it has the revocations.

**Fix.** The laggard, or each node of the first machine, starts with an empty list of revocations and no log. An erased member copies that list.
The `unheard_member` cases repeat their read until the feed has reached the running nodes, so such a wait now fails them. Faults and checks are unchanged, and all pass.
