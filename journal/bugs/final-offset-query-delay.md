# A short `final_offset_timeout` expired before the first query

**Found** by an independent model testing the clients. `hst connect --resume --final-offset-timeout 1s` reported an unknown final offset
after SIGTERM on a healthy cluster.

**Cause.** After a local close, the first query waits 1 s so that CLOSE arrives first, and that time counts against the timeout.

**Fix.** The delay is at most half the timeout. Below 2 s, the query is therefore more likely to overtake a lost CLOSE, whose reason the
server then misses.

**Test.** `ShortTimeoutConnectorTest.FinalOffsetOfAnAbortIsQueriedBeforeTheTimeout`.
