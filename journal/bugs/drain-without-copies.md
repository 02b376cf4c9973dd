# A drain with one copy reported success

**Found by** an independent model testing storage.

**Symptom.** With `replica_count = 1`, the documented removal of a gateway lost its 50 orders, and the drain had exited with status 0. So did a drain whose copying a later `--keep-logs` had ended.

**Cause.** A node that had nothing to copy to, or no reason to copy, reported the same result as one that had copied its logs.

**Fix.** The result says whether the logs were left uncopied, and `ClusterController::drain_nodes()` then fails unless its caller keeps the logs. The connections move in either case.

**Cost.** Scripts that drain such gateways need `--keep-logs`.

**Test.** `LogTest.DrainOfSingleCopyMovesConnectionsAndFailsUnlessItKeepsLogs`.
