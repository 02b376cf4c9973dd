# A fresh copy confirmed that recent entries were old

**Found by** a model reviewing [the consent to expiry](age-expiry-after-clock-correction.md).

**Symptom.** An owner's clock was corrected while one other holder had only a copy from repair. The owner removed its newest entries, although the third holder objected, and repair of them ended.

**Cause.** A holder that did not object overruled those that did, even if it had no evidence.

**Fix.** A holder reports two indexes: before which it has stored everything for `log_retention`, and from which its group has stored entries since. Only the first overrules. A holder of an earlier release reports neither.

**Second fix.** If all other holders had fresh copies, or none yet, nobody objected, and the owner still expired entries that only its wrong clock had dated. While a holder in another domain serves, an entry now needs such a holder's
statement that it is old, or another holder's expiry. A holder of an earlier release gives only the latter.

**Cost.** After the replacement of all disks in the other domains, or a change from one copy to several, a node keeps entries for up to twice `log_retention`. The first fix had avoided that, but the receivers of those copies already kept them as long.

**Limit.** A node whose other holders had all been silent for `repair_delay` followed its own clock, until [a later fix](clock-step-beside-silent-holders.md).

**Tests.** `RepairTest.CopyFromRepairDoesNotOverruleAHolderThatCallsEntriesRecent` and `EntriesThatOnlyOneClockHasDatedStayUntilTheirCopiesAreOld`.
