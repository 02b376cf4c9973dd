# A log without a quorum stopped its node's retention

**Found by** a model reading the code behind [a log that exceeded its size](copies-exceed-retention-size.md) just after another node's return. That run of the soak was not traced, so it may have had another cause.

**Symptom.** Both other members of a node's own log fail. The node still stores another owner's commits, and removes nothing until its quorum returns. In virtual time, 5 s of commits left 6.4 MB under a limit of 0.5 MB.

**Cause.** Retention asks once for the rewrite of a generation that blocks it. An owner that believes it can commit closes the generation instead. If that command did not commit, nothing followed.

**Fix.** The owner writes the entries again as soon as it knows that it cannot commit, or if the generation is still open after `member_timeout`.

**Cost.** One more write of the open generation in that case.

**Limit.** Commits continue while retention waits, and exceed the size until then. Delaying them would stop the orders of healthy groups.

**Tests.** `BlockedRetentionTest.OwnerRewritesAGenerationThatItCannotClose`. The limit has the expected failure `CommitsStayWithinRetentionSizeWhileAnOpenGenerationBlocksExpiry`.
