# The status did not wait for an owner's own copy

**Found by** the audit case `silent_owner_skips_generations`, once.

**Symptom.** With no under-replicated log, `hst log --name` reported an entry that repair had not copied to its owner yet.

**Cause.** By reading: an owner gets every range, but a range with enough other copies did not count as under-replicated meanwhile.

**Fix.** It counts until a serving owner has it, so a rolling restart waits for that copy too.

**Test.** `RepairTest.RangeIsReportedUntilItsOwnerHasIt`.
