# Two drains of one node shared the later one's timeout

**Found by** an independent model testing concurrent operations.

**Symptom.** `hst ctl drain --timeout 1s` made a running default drain exit with status 1, and outlasted its own timeout if a default drain followed it.

**Cause.** The node computed one result from the latest request, and sent it to every waiting command.

**Fix.** Each request keeps its deadline, its timeout for the copying of logs, and whether it waits for resumes. The later one still sets the pace and the targets.

**Cost.** None.

**Tests.** `ConcurrentMoveTest.DrainOutlastsTheTimeoutOfALaterDrain` and `DrainFailsAtItsOwnTimeoutDuringALaterDrain`.
