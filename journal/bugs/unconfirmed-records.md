# A fenced order was replayed after two lost disks

**Found by.** A model reviewing soak runs.

**Problem.** The replay had an order that its client had been told to send again.

**Cause.** A leader that was elected after a quorum had lost its copies committed the undecided records that it had adopted, ahead of the seal that records the loss.

**Fix.** Such records get a bit in their term. Readers report them instead of delivering them. Discarding them was rejected, because some may be acknowledged, and a new entry kind because the previous release would decode it as a command.

**Cost.** A node of the previous release still serves them.

**Test.** `FenceTest.FencedOrderOnARestartedOwnersDiskIsNotReplayedAfterTwoEmptyDisks`.
