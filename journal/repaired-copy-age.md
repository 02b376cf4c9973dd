# A fresh copy confirmed that recent entries were old

**Found by** a model reviewing [the consent to expiry](age-expiry-after-clock-correction.md).

**Symptom.** An owner's clock was corrected while one other holder had only a copy from repair. The owner removed its newest entries, although the third holder objected, and repair of them ended.

**Cause.** A holder that did not object overruled those that did, even if it had no evidence.

**Fix.** A holder reports two indexes: before which it has stored everything for `log_retention`, and from which its group has stored entries since. Only the first overrules. A holder of an earlier release reports neither.

**Limit.** If all other holders have fresh copies, only the wrong clock has ever dated the entries. Waiting for those copies to age would double the retained size after any replacement of two disks, so the owner still expires its copy. The others keep theirs.

**Test.** `RepairTest.CopyFromRepairDoesNotOverruleAHolderThatCallsEntriesRecent`.
