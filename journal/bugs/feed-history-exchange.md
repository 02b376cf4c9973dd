# A clock step or a late seal hid an erased log

**Found by** a model reviewing [the first fix](feed-last-seen.md), which still compared times.

**Symptom.** With one node down and another's disk erased, `hst log` could exit with status 0 without a log that only those two had held. `hst log --name` did so on the erased disk until its first repair.

**Cause.** The consumer asked whether the dead node had run after the disk was created. That needs clocks, a seal can be stored late, and even a true answer does not show that the node had passed its logs on.

**Fix.** A disk asks each possible partner once for the logs that name its node, and stores them ahead of that partner's name. The consumer requires an unreachable node unless every partner has stored its name. A known log blocks by its own gaps.
The list is a state item of a generation that never opens, so it shares the log's order and checkpoints, and the previous release ignores it. Recovery clears it with an empty, damaged or restored directory. A file of its own would have needed a second order of syncs.
Finding the nodes that can select a given one ranks the candidates of every owner, so the ranking now builds its ring once and stops at the first best node.

We first required the answer from drained nodes too, which failed the audit's `silent_owner_drained_voters`: their disks may be erased. They are exempt again, but a new disk reports no drain until all partners have answered, so an erasure before the drain is not.

An independent model testing the feed then got status 0 without acknowledged orders: a drained node had voted in a log that began after its drain, the owner crashed, and that node's disk was replaced.
No reachable node can tell that from the audit's case, so member selection and the feed now share one rule. If three failure domains, and `replica_count`, remain without the drained nodes, no first generation includes one, and the feed exempts them. Otherwise they vote, and are not exempt.
In the first case, a node that starts while only drained nodes are reachable waits. The rule assumes that the owner knew of the drain, from its directory or a heartbeat, and that no undrain has raised the number of domains to that limit since the log began.
That assumption failed, and [the exemption and the rule are gone](feed-drained-disk.md).

**Cost.** About 32 links, once for each disk; they close after a minute. A partner that is down gets a request every 4 s. A node that is down gives status 1 until both have run this release together. Above 17 nodes, a change of the directory can give a dead node a new partner, with the same result. A block-level snapshot of a disk still looks intact.

**Tests.** `HistoryExchangeTest`, `CompletenessTest`, `WitnessTest`, and `test_feed_waits_for_node_that_an_erased_disk_has_not_heard`.
