# Two gateways exchanged registry partitions without end

**Found by** the simulator.

**Symptom.** A seed did not finish, and its batches and memory grew.

**Cause.** Two gateways with different directories each took the other for the partitions' placement. Partitions moved on at once, before their predecessors were retired, so each grant listed one more row.

**Fix.** A partition waits like an account, for at least 500 ms.

**Cost.** Partitions reach their placement later.

**Test.** `GatewaysWithDifferentDirectoriesDoNotExchangePartitionsInALoop`.
