# The manual promised a rolling restart for `log` and `application`

**Found by** an independent model testing the operator's tools.

**Symptom.** After `log = false` was changed to `true`, the first restarted node exited with status 2. Restarting the others in spite of that closed all terminals, and so did a change of `application`.

**Cause.** A replicated node cannot commit until other nodes have a log, so it refuses to start, as for a rise of `replica_count` from 1. A session cannot move to another application. The table of procedures listed neither exception.

**Fix.** The table names the working procedure, a restart of the whole cluster. No rolling one exists: the first node could serve only by acknowledging orders with one copy.

**Test.** `test_replica_count_rises_from_one_after_a_refused_start` covers the refusal.
