# `hst ctl publish` can undo an `unrevoke`

**Found by** an independent model reviewing [the copy of revocations](publish-omits-revocations.md), which caused it. It is open.

**Symptom.** With both commands started within 10 ms, the account stayed revoked in 2 of 80 attempts. So it did when the only answering nodes had missed the `unrevoke`, even if their certificates were revoked.

**Cause.** `publish` takes an entry that etcd lacks for a lost one, and does not check the answering nodes against etcd's list.

**Why the fix stays.** This error refuses an account until `unrevoke` is repeated. The earlier one made the tools trust revoked certificates. No repair was tried.

**Test.** `DirectoryExpectedFailureTest.PublishKeepsAnUnrevokeThatHasNotReachedTheNodes`.
