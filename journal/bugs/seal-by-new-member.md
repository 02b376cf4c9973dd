# A new member sealed the log of a paused owner at once

**Found by.** An independent model testing storage.

**Problem.** A pause of 8 s failed the owner's connections after 3.5 s.

**Cause.** Any other incarnation of the owner's node counted as a later one, but the new member remembered the previous one.

**Fix.** Another process justifies a seal only if it has been heard since this node got the log.

**Cost.** A member that joins after a restart seals up to one heartbeat later.

**Test.** `SealTimeoutTest.NewMemberThatKnowsOnlyTheOwnersPreviousProcessDoesNotSeal`. Two earlier versions passed without the fix, because the new member never led.
