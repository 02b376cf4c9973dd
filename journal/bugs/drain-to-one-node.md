# A drain of all nodes but one succeeded

**Found by** an independent model testing the operator's tools.

**Symptom.** On one machine, all three gateways were drained, stopped and replaced, each step with status 0. The admission node's log never had a quorum again, and the feed failed.

**Cause.** The [check for a majority](drain-without-majority.md) exempted a single remaining node, on the assumption that nobody would go on with such a cluster.

**Fix.** That drain is refused too. A cluster with `log = false` has no groups, and skips the check.

**Cost.** Draining all nodes but one needs `--keep-logs`. To replace them, add the new nodes first.

**Test.** `test_drain_of_all_nodes_but_one_is_refused`.
