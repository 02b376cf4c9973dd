# A large write closed a frozen session

**Found by** an independent model checking clients' histories.

**Symptom.** A write of 2 MB closed the connection during a handoff, and succeeded at any other time.

**Cause.** A frozen connection reports no send capacity, so the whole write counted against `max_queued_output_size`.

**Fix.** A frozen session uses the capacity that it had at the freeze.

**Cost.** None.

**Test.** `FrozenSessionHoldsWhatItsSendBufferCouldTake`.
