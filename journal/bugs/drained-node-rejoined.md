# A drained node rejoined the groups, and its removal blocked all accounts

**Found by** an independent model testing the drain checks.

**Symptom.** On three machines, one was drained, and then another was stopped. The drained node was stopped and removed as documented, all with status 0. When the other machine returned, no account answered until a forced recovery.

**Cause.** The owners replaced the stopping member by the drained node, their only second failure domain. It became one of two voters, so no change of members could commit without it.

**Fix.** A group whose voters are a majority without the removable nodes, which have a drain mark without `--keep-logs`, never changes into one where they are not.
That leaves the nodes that never left a quorum, as in a cluster of three, and logs that start while only a drained node answers. While another node's absence makes a log need such a node, its state is `draining`, and SIGTERM ends it with status 1.

| Option | Result, by reasoning |
|---|---|
| Rejoin, and return the vote to the absent member when the drained node stops | Rejected: it misses a power-off, and two voters without a copy would turn one lost disk into unknown offsets |
| Let the owner drop a voter that has left the directory | Rejected: that is a forced recovery without the operator's assertion |
| Take the vote from every drained node, also in a cluster of three | Rejected: one crash during the drain would then stop all commits |

**Second fix.** A model testing that status found it 0 right after another node's stop, and for two drained voters that each counted on the other. It now asks whether the permanent members that are not stopping have a quorum.

**Cost.** While a drained node is the only other machine that runs, commits wait for the absent one. `undrain` before that machine stops, or a drain with `--keep-logs`, avoids it. `hst ctl drain --keep-logs` of that machine is refused with this advice.

**Limit.** An operator who removes the node in spite of that status still needs `hst ctl recover`.

**Tests.** `DrainedQuorumTest` and `tests/regression/removal_cases.py`.
