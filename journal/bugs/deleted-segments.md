# Segments deleted from a running node were not restored

**Found by** an independent model testing storage.

**Symptom.** After three segments were deleted by hand, 200 orders had two copies until a restart, and no log counted as under-replicated.

**Cause.** Repair trusts the catalog, and nothing compared that with the directory.

**Fix.** Retention lists the directory every 5 s and discards the missing segments' closed entries; open generations are written again. A discard starts a repair round, from whose requests the other holders learn of the loss.

**Cost.** That listing. The deletion is unnoticed for up to 6 s.

**Test.** `RepairTest.SegmentsDeletedFromRunningNodeAreRestored`.
