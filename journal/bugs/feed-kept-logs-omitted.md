# The logs of nodes drained with `--keep-logs` were omitted

**Found by.** An independent model testing the feed.

**Symptom.** After all three holders of a log were drained in that way and stopped, `hst log` printed nothing and exited with status 0.

**Cause.** The consumer assumed that other nodes know the logs of every drained node.

**Fix.** Such a node counts as any other unreachable one. Cost: status 1 while two of them that could share a group are down.
An ordinary drain that is interrupted has the same effect, so a node now tells its peers when its drain has copied its logs, and only then do they vouch for it. A mark in the directory was rejected: an older `hst ctl` leaves it set after an undrain.

**Test.** The case "drains that copy nothing" of `CompletenessTest`, and `WitnessTest.DrainCountsOnlyOnceItHasCopiedTheLogs`.

The script later failed for [another cause](feed-earlier-groups.md).
