# A corrected clock expired recent entries

**Found by** a model reading the docs, which listed it as undetected.

**Symptom.** An owner's clock is 8 days behind and is then corrected. With a `log_retention` of 7 days it removes its newest entries, and the other holders stop repairing them.

**Cause.** The segment's time and the entries' times came from the same clock.

**Fix.** An inventory reply names the first entry of each log that the holder's group stored within `retention_age`. A node keeps those entries, unless a holder in another failure domain has them and does not object.
One such holder suffices, so that a single wrong clock cannot fill the other disks. A fresh copy from repair is [no evidence of age](repaired-copy-age.md).

**Cost.** Expiry by age waits for a repair round, up to 10 s, or for `repair_delay` if the holders are silent. Replies gain a trailer, which earlier releases ignore.

**Test.** `RepairTest.EntriesStoredWhileTheClockWasBehindStayUntilAnotherHolderCallsThemOld`.
