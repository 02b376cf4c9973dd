# A state above its limit was handed off

**Found by** an independent model checking clients' histories.

**Symptom.** With `max_application_state_size` of 64 KiB, a state of 1,000,000 bytes moved.

**Cause.** Only the sum of that limit and `max_queued_output_size` was checked.

**Fix.** The server checks each result of `save_state()`.

**Cost.** A program that relied on the excess must raise the limit.

**Test.** `StateAboveTheLimitIsNotHandedOff`.
