# A cursor ahead of a restored backup looked like an outage

**Found by.** A model reviewing the manual.

**Symptom.** The consumer reported that no reachable node held a log, as if one could return.

**Cause.** It did not distinguish an unreachable holder from a log that every node denies.

**Fix.** It now names the possible causes and both remedies. It must not continue by itself: it has processed records that the cluster has lost, and cannot know how many others it has missed.

**Test.** `FeedSkipTest.CursorAheadOfAllNodesIsNamedAndOtherTrafficIsNoProgress`.
