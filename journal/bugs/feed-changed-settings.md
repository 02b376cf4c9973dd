# The feed omitted a log after a change of `replica_count` or `failure_domain`

**Found by** an independent model reviewing [the fix for growth](feed-added-failure-domain.md).

**Symptom.** Two of six nodes saved orders alone and stopped. The other four started with five copies instead of three, or in new failure domains. `hst log` exited with status 0 and none of the orders.

**Cause.** The consumer derives a quorum from the present settings. The nodes had exchanged their histories under the earlier ones, and those confirmations still counted.

**Fix.** A disk stores the settings with its confirmations. It discards them all when `replica_count` rises, and that of a node which no longer shares its domain, and asks again.

**Cost.** A node that is down during such a change gives status 1 until it returns or is removed. A disk sees only the settings with which it runs a replicated log, so it misses a change that is undone before then.

**Test.** `HistoryExchangeTest.ConfirmationsEndWhenASettingRequiresMoreHolders`.
