# Repeated disk replacements stopped expiry by age

**Found by** an independent model testing [the consent to expiry](repaired-copy-age.md), which had introduced it.

**Symptom.** One node kept its disk, and the two others got empty ones more often than `log_retention`. No order ever expired.

**Cause.** The node waited for another domain to call an entry old, and each new disk counted its copy's age from the arrival.

**Fix.** A node's own segments are evidence too. If an entry had exceeded `log_retention` when a later segment was written, and that segment exceeds it now, one step of the clock falsifies only one of the two intervals.
The entry then expires unless a holder objects. This needs no new state, and survives restarts. A plain limit of twice `log_retention` was rejected, because any larger error of the clock would pass it.

**Cost.** Such entries stay for up to three times `log_retention`.

**Limit.** If every holder's disk is replaced more often than `log_retention`, no copy gets old, and only `log_retention_size` removes entries. The owner's timestamps alone are no evidence, because [its clock may have been behind](age-expiry-after-clock-correction.md).
A fix needs copies that carry their age, and a stored format for it.

**Tests.** `RepairTest.EntriesExpireAlthoughTheOtherDisksAreReplacedWithinEachRetentionAge`, `OneStepOfTheClockDoesNotProveThatEntriesAreOld`, and an expected failure for the limit.
