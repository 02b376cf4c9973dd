# Repair outran retention

**Found by** the model-written soak: a log grew by 21 MiB in 2.3 s after another node had returned with an old disk.

**Cause.** Retention waits while an open generation needs the first segment, and the node confirmed copies at full speed meanwhile. A test reproduces that growth; the soak's own run was not traced.

**Fix.** While the log exceeds `retention_size`, the receiver delays each confirmation by up to 500 ms, so its sender copies one part a second. It does not refuse copies, because open generations alone can exceed the size.

**Cost.** Repair is slower in that state. Commits are not delayed, and can still exceed the size.

**Test.** `RepairTest.CopiesWaitWhileAnOpenGenerationBlocksRetention`.
