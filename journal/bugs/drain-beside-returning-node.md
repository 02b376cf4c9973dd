# A drain counted on a node that was drained with `--keep-logs`

**Found** by an independent model testing the operator's tools. On three machines, one was drained with `--keep-logs` and another without. Both commands succeeded, and the second one's removal left no log with a quorum.

**Cause.** The check counted the first machine as remaining, but a drained node replaces no member, so the second stayed one of two voters.

**Fix.** The checks for a majority and for a second failure domain must also hold without such nodes.

**Cost.** A small cluster must undrain them before it removes another node.

**Test.** `test_drain_does_not_count_a_node_that_keeps_its_logs`.
