# An old disk revived a log that had ended

**Found by.** Independent models testing accounts, storage and the operator's tools.

**Problem.** On two machines, one machine's return with a backup reset accounts to their old state, gave some two owners, and hid orders from the feed. With three, the stale log blocked drains and stayed under-replicated.

**Cause.** Only a tombstone keeps a former member from voting in an ended generation. A node kept 16 for each owner, and an empty disk never got them back. With two or four voters, the old half looks intact and meets every quorum, exactly as after a power loss with one empty machine, so no quorum rule can tell the two apart.

**Fix.** Tombstones are never evicted. After each reconnection a node sends a REDIRECT for every log that the peer has held and left, and the peer stores it. The previous release ignores such a message. For tombstones that it had evicted, an election now needs an intact majority. Retiring a log whenever the catalog knows a later index was rejected by reasoning: repair can overtake a member of a live sealed log, which would then drop its accounts.

**Cost.** About 300 bytes, by calculation, for each log that a node has ever held, in memory and in every segment. A ping every 8 to 16 s to otherwise unused former holders. Old disks on both of two machines remain undetectable.

**Test.** `TombstoneTest` with 2 to 5 voters, `FormerMemberTest`, and `AccountMoveTest.OldDisksOnOneOfTwoMachinesBringBackNoOlderState`. Two membership tests had required that a tombstone is lost; they now require that the stale copy is retired.
