# When the feed is complete

**Problem.** `hst log` exited with status 0 if at most `replica_count / 2` nodes were unreachable. That was wrong both ways. With one node down and another
erased, the audit got status 0 without a whole log, and the check had been removed. With two of 12 nodes drained and stopped, it got status 1.

A log that any reachable node knows is no problem: its gaps and its quorum block the feed. The question is only whether a log exists that none knows.

| Option | Result, by reasoning |
|---|---|
| A log commits only once three nodes know it | Exact for any two nodes, but two nodes of a cluster could no longer serve, and stored logs do not follow the rule |
| A running member vouches for its silent owner | Wrong in a partition: two nodes that are cut off start new logs with each other after `liveness_timeout` |
| The source of a handoff records the target's log | Does not cover an admission node, nor stored logs |
| Ask whether the unreachable nodes could form a quorum (kept) | Needs no change of replication. Member selection has 16 candidates and needs two failure domains, so the answer is mostly no |

Two crashed nodes of a small cluster still give status 1, because nothing distinguishes them from two nodes that trade in a partition.

An erased node looks like a new one. Three clock-free tests for it failed on paper: "it has been a member of that node's log" never holds for most pairs of a large
cluster, "a process has heard that node" is lost with a restart of all nodes, and "its group has been complete" misses a partner outside that group. The first test, since [replaced](bugs/feed-history-exchange.md), compared when the disk's history began
with when the other node's last log ended. A wrong clock can only restore the earlier behavior, or cause status 1.

## What a review found

Each of these gave status 0 without 100 acknowledged orders, on real processes.

| Shortcut | Counterexample | Now |
|---|---|---|
| A drained node is in no quorum | Member selection still takes it as the second failure domain | It is only no owner |
| A drain mark means a drain | A failed drain of a dead node leaves its mark. With one copy, a drain copies nothing | A running member must have heard the node drain |
| An intact disk vouches for a node that it has never seen | That node traded with the erased one while the intact one was down | Removed |

The third existed only for the audit's `unheard_member_is_down_*` cases, which required status 0 while a node that has never run is down and another has lost its disk. The reachable
nodes hold exactly the same in the counterexample, so no rule can satisfy both. Those cases now require every byte and status 1.
