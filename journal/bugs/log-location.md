# A client could not find its log

**Found by** continuous integration, in the audit case `silent_owner_drained_voters`.

**Symptom.** The owner died, and the other two members were drained and returned with empty disks. The final offset was unknown in 9 of 12 runs, although the log was intact.

**Cause.** Only a former member with a tombstone could redirect a client. A node with an empty disk lacks the log's secret, so it dropped the query as a forgery.

**Fix.** A node that gets a fence for a log which it does not hold asks the other nodes for the generations of all their logs, and then redirects the client. The case then passed in 12 of 12 runs.

| Option | Verdict, by reasoning |
|---|---|
| A drain waits for `answer_retention` | Five minutes for each drain, and a lost disk has the same effect |
| Clients query the group during every silence | A suspended client cannot |
| Ask other nodes for the one log | Queries are unauthenticated at that point, so forged ones would fill the table of searches |
| Ask for all logs, 64 nodes per second | Chosen. Work and memory do not depend on what a query names |

The cost is store version 3, and peer links to the asked nodes for a minute. Nodes of earlier releases are not asked.

**Test.** `LogLocationTest`.
