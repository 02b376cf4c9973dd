# Retention during a replay gave false damage or a silent gap

**Found by** the audit's soak, once in 30 minutes, and a model that traced it.

**Symptom.** `hst log --name` called a running node's intact log damaged. In a test, the same race also omitted entries from the middle of the output without an error.

**Cause.** Retention can remove a log's oldest entries by compacting later segments. Replay noticed only the removal of the first segment during its read.

**Fix.** It also compares the expired indexes of the node's own logs before and after the read. If they differ, each gap is an uncertain end that asks for another read.

**Cost.** One more read of a running node's active segment.

**Test.** `ConcurrentExpiryTest`.
