# A dead former member blocked the repair of an empty disk

**Found by** an independent model testing storage.

**Symptom.** A member died and was replaced. A current member later restarted empty, and the orders since then still had two copies after 60 s.

**Cause.** For `repair_delay`, a silent holder counted as having everything that had closed since its last answer.

**Fix.** Such a presumed copy delays only the selection of a new holder. A running holder that lacks the range gets it at once.

**Cost.** Some ranges get a surplus copy. A node that starts while a holder is down has no answer from it, and copies to the log's other holders until it returns.

**Test.** `RepairTest.AbsentFormerMemberDoesNotDelayRepairOfEmptyDisk`.
