# Damage that recovery reported was not repaired

**Found by** an independent model testing storage.

**Symptom.** A node logged 64 KiB of damage at its start. After 45 s those orders had two copies, and no log counted as under-replicated.

**Cause.** The next segment's checkpoint restated the damaged extent. Recovery scheduled a verification only for compacted segments, and a log below 32 MiB never started the daily one.

**Fix.** After finding damage, recovery reads the closed extents of each segment without an unbroken sequence of batches, and discards the unreadable ones before the node answers. The maintenance worker starts the daily verification.

**Cost.** A start with damage reads those segments again.

**Test.** `RepairTest.DamageThatRecoveryFindsIsRepaired`.
