# A drain of failed disks copied nothing

**Found by** an independent model testing storage.

**Symptom.** Three holders' disks had each been full for a moment. Their drain exited with status 0, and no other node had any of 200 orders.

**Cause.** After a failed write the repairer listed no logs, so none seemed to need a copy. A range for which no target existed also counted as drained, even without any serving holder.

**Fix.** A draining node with a failed disk runs repair rounds and sends all its committed entries. It still answers no request, so nobody counts its copy. A range without a serving holder is never drained.

**Cost.** Failed nodes wait 2 s for each other in every round: that drain took 25 s. A drain of all nodes fails unless it has `--keep-logs`.

**Tests.** `RepairTest.DrainCopiesFromDisksThatHaveFailedAWrite` and `DrainDoesNotEndWhileNoServingNodeHasCopy`.
