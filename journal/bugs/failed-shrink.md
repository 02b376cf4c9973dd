# A failed compaction made retention expire all copied history

**Found by** an independent model testing the [order of expiry](size-retention-order.md).

**Symptom.** One disk was full for a moment. Its node expired every copied entry, the other holders adopted that index, and repair ended with a healthy status.

**Cause.** The compaction that should have freed the expired entries failed, so the log stayed too large, and retention expired the next prefix.

**Fix.** After an error of the file system the compaction is repeated, and retention waits for it. Only a damaged segment is skipped.

**Cost.** A disk without room for one compaction frees nothing in that state, and fails when its segments are full.

**Test.** `ExpiryOrderTest.FailedCompactionIsRepeatedAndExpiresNoFurtherEntries`.
