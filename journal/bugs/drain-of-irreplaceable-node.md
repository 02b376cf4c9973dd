# A drain succeeded although the node could not be replaced

**Found by** an independent model testing the operator's procedures.

**Symptom.** Three nodes that had not read the tables of their successors were drained with status 0, and their removal lost every order. With one of three nodes down, the drain of a second succeeded, and its exit stopped all trading.

**Cause.** A member that no known node could replace counted as having left its group.

**Fix.** A drain waits while a running owner's quorum needs the node because of another member's fault. Unless it keeps the logs, it also waits until a running node that stays has the open generation of its own log and of each orphaned one.

**Cost.** Such drains now fail at their timeout. On two healthy machines, a drain still succeeds although commits need both.

**Tests.** `CopyStatusTest.DrainWaitsWhileAnotherLogNeedsTheNodeForItsQuorum` and `DrainWaitsWhileOnlyDrainingNodesHaveTheOpenGeneration`.
