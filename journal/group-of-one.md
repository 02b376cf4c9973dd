# One copy as a group of one

**Problem.** A node with `replica_count = 1` writes batches of records, and a replicated node writes entries. The feed orders the two differently, and
repair ignored the first kind: after a restart with three copies, a drain succeeded and the old records left with their node.

**Option 1: a group of one.** The commit "Store a single copy as a group of one" changes three lines. Every node opens a `ReplicatedLog`, and a restored directory
counts as damaged, because no other member could expose it.

| Check, unchanged | Own format | Group of one |
|---|---|---|
| Audit `orders`, one copy, 20 s, seed 1 | 0 violations | 24 violations |

The 18 violations that we read were `hst log --name` exiting with status 1 on a killed node. A group learns from its commit marks and its seal what is committed, and both are missing
after a crash until the node runs again. One copy needs neither: whatever is durable is committed. That could be mended by a rule for groups of one in replay, and the feed would need
the same rule. So the special case moves and does not go away.

**Wrong guess.** We expected to delete a format. Released logs must open, so recovery, the index of final offsets, replay and the feed's `StreamTracker` all stay. `DeliveryLog` and the C API's
`log_directory` are public and have no peer network, so the writer stays too. Only the `std::variant` in `NodeLog` would go. The price of keeping it is that one copy has
no resume and none of the features that rest on ownership records.

**Option 2, kept: repair adopts the old logs.** The catalog already presents each batch of such a log as an entry. A node that starts with replication names itself as
their holder, which is all that repair lacked. The copies have generation 0, by which every holder still tells the feed that these entries name no predecessors.
