# A node whose clock was behind restored what the others had expired

**Found by** an independent model testing the core with a constant clock offset of 40 s.

**Symptom.** Under steady load nothing expired by age, repair wrote the overdue history in a loop, and `under_replicated_count` stayed above 0.

**Cause.** A node publishes when its newest expired segment was due, and a holder whose clock has not reached that time regards the expiry as early. Under load the slow node never reached it.

**Fix.** That time counts only segments that the node has expired by its own clock alone. If a holder in another failure domain has stored the entries for `log_retention` too, which no constant offset affects, every holder accepts the expiry.

**Cost.** If the clocks of two failure domains both step ahead by more than an entry's remaining retention, the third holder keeps its copy but no longer restores theirs.

**Limit.** Within one `failure_domain` no holder confirms an age, so its clocks must agree within 10 s. Otherwise the slow node restores entries until its own copy expires.

**Test.** `RepairTest.HolderWhoseClockIsBehindAcceptsAnExpiryThatAnotherDomainHasConfirmed`.
