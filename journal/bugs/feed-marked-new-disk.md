# A drained node's new disk makes the feed report that it is incomplete

**Found by** an independent model reviewing [the fix for drain marks](feed-mark-hides-partner.md), which caused it. It is open.

**Symptom.** Among 20 nodes, one was drained and restarted with an empty disk. While one of its former partners was paused, `hst log` printed every order but exited with status 1. `undrain` ends that.

**Cause.** The consumer requires confirmations from the partners that the node would have without marks, but the node asks only its present ones.

**Why the fix stays.** Without it the feed omitted orders with status 0. Asking the partners of both rings was not tried.

**Test.** `HistoryExchangeExpectedFailureTest.NewDiskOfAMarkedNodeAsksItsEarlierPartners`.
