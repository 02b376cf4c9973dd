# Python's `abort()` did nothing while a resume was possible

**Found by** an independent model testing the clients.

**Symptom.** With a `resume_callback` and no reachable node, reads and `wait_closed()` stayed blocked after `transport.abort()`, for up to `final_offset_timeout`.

**Cause.** The package withholds a failure until it knows whether a resume follows. The connection had already closed, so the abort caused no further event.

**Fix.** `abort()` reports the withheld failure. Its final offset still resolves later.

**Test.** `ResumeTest.test_an_abort_does_not_wait_for_the_final_offset`.
