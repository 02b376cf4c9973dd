# A node's restart reset or removed a lag

**Found by.** An independent model testing the feed.

**Symptom.** One restart lowered a blocked consumer's lag from 31 s to 5 s. After a rolling restart, a stopped consumer was not listed.

**Cause.** The table was in memory, and a new row started at the present.

**Fix.** A worker stores the named consumers in the file `consumers`, at each disconnection and each minute of progress. A row without a report has the largest lag. Unnamed consumers no longer overwrite each other's lag. Cost: a restart no longer removes a retired consumer.

**Test.** `FeedLagTest` and `FeedOutputTest.MetricsKeepAStoppedConsumerWithAValidNameAcrossARestart`.
