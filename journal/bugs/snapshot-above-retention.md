# A large snapshot expired every order

**Found by** an independent model checking clients' histories.

**Symptom.** With 80 MiB of unread replies and `log_retention_size` of 32 MiB, idle nodes wrote hundreds of MiB a second, and new orders vanished within 3 s.

**Cause.** The snapshot alone exceeded the limit. Retention removed everything before it and requested a new generation, whose snapshot was as large.

**Fix.** The open generations' snapshots count as at most a quarter of the limit.

**Cost.** The directory exceeds the limit by the rest of them.

**Test.** `SnapshotAboveTheRetentionSizeExpiresNoOrder`.
