# A draining node's report closed new links

**Found by.** A model that added another report at the same place.

**Symptom.** A link that another node opened to a draining one was closed at once.

**Cause.** A link must start with a heartbeat, but the accepting side sent its messages for a reconnection before its answer to the first ping.

**Fix.** It sends a heartbeat first.

**Cost.** One more heartbeat for each link.

**Test.** Every test with a `TestCluster` fails without it, because each node now reports its `replica_count` there.
