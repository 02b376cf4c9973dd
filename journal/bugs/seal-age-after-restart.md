# A wrong clock made final offsets unknown

**Found by.** An independent model testing storage.

**Problem.** A holder restarted with its clock 10 min ahead, and answered unknown seconds after the seal.

**Cause.** A recovered seal's age came from the wall clock.

**Fix.** The age starts at zero. The other holders supply the true one, by SEAL_QUERY or by the REDIRECT of an expired copy.

**Cost.** If all holders restart, the log stays in memory for another `answer_retention`.

**Test.** `SealedLogTest.ExpiresAtItsUsualTimeOnAHolderThatRestartsWithAWrongClock`.
