# The drain of a former gateway succeeded without a copy of its orders

**Found by** an independent model testing the operator's procedures.

**Symptom.** With `replica_count = 1`, a gateway that was restarted as an admission node drained with status 0, and its removal lost its orders. So did a node that was restarted with `log = false`.

**Cause.** The drain decided by the present role and settings, and not by the directory's content.

**Fix.** Such a node reads its log directory in the background at the end of a drain. The drain fails if the directory has a record with a payload, was ever replicated, or is unreadable.
A marker file would have been cheaper, but the directories of earlier releases lack it.

**Cost.** Without replication, the drain of an admission node reads its whole log, unless it has `--keep-logs`.

**Tests.** `test_drain_of_a_former_gateway_with_one_copy_fails`, `test_drain_without_a_log_fails_if_the_directory_has_orders`.
