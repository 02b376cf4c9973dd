# The status counted a member that lacked orders

**Found by** an independent model checking histories, and by a model measuring catch-up.

**Symptom.** No log counted as under-replicated for 30 s while a member received nothing, and for up to 60 ms after a paused member continued.

**Cause.** A member counted as a copy whenever it was heard, whatever it had synced.

**Fix.** `MemberLagMonitor` requires it to have synced what was committed during its absence, and what was committed one to two `member_timeout` ago. A change of that state starts a repair round, for the generations that it missed.

**Cost.** None. A busy member that lacks only newer entries still counts, or the count would never be 0 under load.

**Test.** `CopyStatusTest.ReturnedMemberCountsOnlyAfterItHasSyncedWhatItMissed`.
