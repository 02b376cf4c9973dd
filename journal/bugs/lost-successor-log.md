# Two disks that were lost just after a move brought back an older state

**Found by** a model reading the documented limits.

**Symptom.** The target's log lost the account's activation. `answer_retention` later, the source's log granted its older state again.

**Cause.** A log that may lack entries answers *unknown* about a successor. Its tombstone did not show the loss, and a sealed tombstone counted as proof that the successor was never activated.

**Fix.** Such a log leaves the tombstone of a lost seal, whose history omits the last generation, and only the other kind is a proof. The format is unchanged.

**Cost.** The account stays blocked. A holder of release 2aa85e4 still gives the wrong proof.

**Test.** `AccountMoveTest.TwoLostDisksJustAfterAMoveBringBackNoOlderState`.
