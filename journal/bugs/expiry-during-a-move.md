# A sealed log that expired during its move stayed under-replicated for ever

**Found by** the model-written soak: at its end, all nodes ran, but the status listed an orphaned log with a quorum.

**Cause.** A sealed log's move to generation 27 committed just as its `answer_retention` ended. Two members started that generation, and the others expired in generation 26. Without a quorum, the new generation never committed its seal.
The two then restarted, and recovered a copy that looked unsealed, which never expires. They ignored the others' tombstones, because those name an earlier generation.

**Fix.** A node retires such a copy, unsealed and not established, for the tombstone of an earlier generation that has expired without a loss. That expiry shows that the log is sealed, its accounts have left and its answers are no longer due. No cost.

**Test.** `ExpiryDuringMoveTest.RestartedHolderRetiresAGenerationThatNoOtherMemberHasStarted`.
