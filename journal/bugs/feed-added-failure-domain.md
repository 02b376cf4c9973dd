# The feed omitted logs that repair had not yet reached after growth

**Found by** the model that traced [a related omission](feed-earlier-groups.md), by looking for the same mistake elsewhere.

**Symptom.** A cluster of one failure domain got nodes in others, and its first nodes were killed as soon as all were ready. `hst log` exited with status 0 and none of 600 acknowledged bytes. With one more second before the kill, it printed them all.

**Cause.** The feed completes without one node or domain once every partner has [received its history](feed-history-exchange.md), because each log then has a holder elsewhere. That does not hold for the logs of a cluster that had one domain, one node or one copy.
The new nodes got an empty history at once, and learned of each log only with its first copy, which can wait behind the copies of all others.

**Fix.** A node defers its answer until each of its logs names a majority of `replica_count` holders, and one in another domain. Repair selects those in its first rounds, ahead of any copy, and the answer then tells them of the logs. A known log blocks the feed by its own gaps.

**Rejected.** Naming such logs to every partner: those that never get a copy would not follow the logs' later holders and expiry.

**Cost.** After such a change, the exchange takes a few rounds of repair longer. No format changes.

**Test.** `HistoryExchangeTest.AddedDomainsKnowEachEarlierLogOnceTheyHaveConfirmedItsHolders`.
