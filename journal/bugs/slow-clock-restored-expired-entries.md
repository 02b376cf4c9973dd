# A node whose clock was behind restored what the others had expired

**Found by** an independent model testing the core with a constant clock offset of 40 s.

**Symptom.** Under steady load nothing expired by age, repair wrote the overdue history in a loop, and `under_replicated_count` stayed above 0.

**Cause.** A node publishes when its newest expired segment was due, and a holder whose clock has not reached that time regards the expiry as early. Under load the slow node never reached it.

**Fix.** That time counts only segments that the node has expired by its own clock alone. If a holder in another failure domain has stored the entries for `log_retention` too, which no constant offset affects, every holder accepts the expiry.

**Second fix.** A model testing that change found that an expiry learned from a node on the same machine counted as a confirmation, so one wrong clock made it final. Only another domain's expiry counts.

**Cost.** If the clocks of two failure domains both step ahead by more than an entry's remaining retention, the third holder keeps its copy but no longer restores theirs.

**Limit.** Within one `failure_domain` no holder confirms an age, and neither does a node that learns of an expiry from its own domain. A node that is over 10 s behind then restores such entries until its own copy expires.

**Tests.** `RepairTest.HolderWhoseClockIsBehindAcceptsAnExpiryThatAnotherDomainHasConfirmed` and `NodeOfTheSameDomainDoesNotConfirmAnEarlyExpiry`, and an expected failure for the limit.
