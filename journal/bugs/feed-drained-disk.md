# The feed trusted the replaced disk of a drained node

**Found by** a model reviewing [the previous fix](feed-history-exchange.md).

**Symptom.** Two of four machines were drained, so a drained node voted in a new log while the others were paused. The owner crashed, that node's disk was replaced, and the other drained node was undrained.
`hst log` exited with status 0 and printed none of 20 acknowledged orders.

**Cause.** The feed exempted a drained node's new disk from the history exchange if the present directory let logs start without drained nodes. The present directory says nothing about the one that an owner had when its log began.

**Fix.** There is no exemption: a new disk that has not heard from an unreachable partner makes the feed incomplete, drained or not. Member selection no longer avoids drained nodes for the feed's sake.
A promise by the drained node not to vote was rejected by reasoning: it would have to survive restarts with an older directory, an undrain and the disk's replacement.

**Cost.** If a drained node starts with an empty disk while a partner is down, `hst log` prints all records that it finds, and exits with status 1 until that partner returns or leaves the directory.
The audit's `silent_owner_drained_voters` required status 0 in that state, which no reachable node can tell from the one above. It now requires the same records and final offsets, and one unreachable node as the blocker.
A node that reaches only drained nodes can start its log again.

**Test.** `CompletenessTest`, case "a drained node is erased". The audit's `silent_owner_drained_voters_removed_owner` requires status 0 once the owner has left the directory.
