# Two runs with one cursor file repeated records

**Found by** an independent model testing the connectors.

**Symptom.** `hst log` repeated records if two runs overlapped, or if one used a symbolic link to the cursor file and the next its target.

**Cause.** It took no lock, and its save [replaced the link](symbolic-link-writes.md).

**Fix.** It locks `FILE.lock`, so a second run is refused, and it follows the link.

**Test.** `FeedOutputTest.SignalEndsARunWhoseOutputIsBlocked` requires that refusal, and `FilesTest.AtomicWriteCreatesAndReplacesTheTargetOfASymbolicLink` the write through a link.
