# A step of the clock expired recent entries while the other holders were silent

**Found by** a model reviewing [the consent to expiry](repaired-copy-age.md).

**Symptom.** A node's clock stepped beyond `log_retention` after the other holders had been silent for `repair_delay`. It removed all its entries, which could be the last copy.

**Cause.** Without an answer it followed its own clock, because waiting had no bound.

**Fix.** [Its own later segments](replaced-disks-stopped-expiry.md) now give a bound that one step cannot falsify. While the directory lists a holder in another failure domain, an entry needs that evidence or that holder's confirmation, whether or not it answers.

**Cost.** While those holders are silent, entries stay for up to three times `log_retention`, and longer on a node that writes nothing.

**Limit.** With one copy or one failure domain, or if the clocks of two domains step, entries still expire early. After a restart, a step leaves the same files as an outage of that length, after which the entries are due.
Requiring the later segments there too would at least double the retained size of every such cluster.

**Tests.** `RepairTest.StepOfTheClockExpiresNothingWhileTheOtherDomainsAreSilent`, and `ExpectedFailureStepOfAllClocksExpiresNothing` for the limit.
