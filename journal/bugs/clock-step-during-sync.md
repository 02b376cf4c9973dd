# A clock step changed a disk's health

**Found by** an independent model reading the replication code.

**Symptom.** A forward step of the wall clock during a sync made a healthy disk count as failed, and its node as draining for a minute. A backward step hid a sync that hung.

**Cause.** The node compared `member_timeout` with a duration from the wall clock.

**Fix.** `SyncMonitor` observes the running commit in each tick, on the monotonic clock.

**Cost.** A hanging sync is noticed up to one tick, 250 ms, later.

**Test.** `SlowCommitTest`.
