# A failed `handle_deactivation()` committed a part of its change

**Found by** an independent model testing accounts.

**Symptom.** The handler added 1000 and threw, and the next owner had the 1000.

**Cause.** Only turns restored the account after an exception.

**Fix.** A session's last two handlers do so too, after the earlier changes are recorded.

**Cost.** None.

**Test.** `ExceptionInDeactivationDiscardsItsChange`.
