# A new consumer dropped records when the nodes started apart

**Found by.** An independent model testing the feed.

**Symptom.** With retention, a consumer that started 5 s before most nodes printed 5 of 10 retained orders and exited with status 0.

**Cause.** Until it had caught up, a consumer without a cursor could skip any unknown log once any entry had expired. It took an unreachable log for an expired one.

**Fix.** One rule replaces the exceptions for new consumers: the starting point is fixed once and stored in the cursor, and every later skip needs `skip_missing_records`. If entries have expired, fixing it waits for a complete view.
Cost: such a consumer prints nothing while unreachable nodes could hold an unknown log. One that delivers a record during such an outage starts at the first entry of every log, so it blocks if a returning node has expired entries.
A starting point that stays open for those nodes was rejected, because it would also pass records that were saved after the start. The first version delivered before all nodes had answered or timed out; the seeded test found the needless blocks.

**Test.** `FeedSkipTest.UnreachableLogIsNotExpired`, and `FeedInterruptionTest`, which stops and continues consumers at random points. That passed 1,500 seeds in each of its four cases.
