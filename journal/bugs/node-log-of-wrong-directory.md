# `hst log --name` accepted an erased or foreign directory

**Found by** an independent model testing the operator's procedures.

**Symptom.** It exited with status 0, without records or with another node's.

**Cause.** Replay reported only faults of the logs that it found.

**Fix.** The command fails if the directory has no log of its own, or a record of another node.

**Cost.** It also fails for a new node that has not joined a group. From then on, [its partners' answers](feed-history-exchange.md) reveal an erased disk. Logs with one copy name no node.

**Test.** `LogTest.NodeLogFailsOnAnErasedDirectoryAndOnAnotherNodes`.
