# A sealed log that had expired elsewhere stopped a rolling restart

**Found by** an independent model testing the clients through hundreds of rolling restarts.

**Symptom.** About 5 minutes after the first restart, one node reported an under-replicated log, so the procedure could not go on. In virtual time that lasted for another `answer_retention`.

**Cause.** A node got the sealed log by a move just before the other holders expired it, and so never learned the seal's age. After the next restart of a member it wanted to move the log again, which the others refused with their tombstones.

**Fix.** A log that another holder has expired neither moves nor counts as under-replicated. Its last holder still answers until its own copy expires.

**Cost.** None.

**Test.** `RollingRestartTest`.
