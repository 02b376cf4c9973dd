# No failover from an owner that sent but received nothing

**Found by.** An independent model testing recorded histories.

**Problem.** Clients with a `failover_timeout` of 3 s waited 25 to 28 s.

**Cause.** The owner's POLL each second restarted the silence, both in the peer table and in the link's failure detector.

**Fix.** In both, data excuses a missing answer for only 1 s. A packet that reports a queue delay, or has no data, still counts without a limit at the link, so an overloaded peer is not silent. The same clients then waited at most 1.1 s, in one run.

**Cost.** 8 bytes for each connection.

**Test.** The regression case `test_owner_that_receives_nothing_is_replaced`, and `FailureDetectorTest.DataWithoutAnAnswerCountsAsActivityForOneSecond`.
