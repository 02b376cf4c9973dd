# A Python trader that had failed counted as logged off

**Found by** an independent model testing the session fixes.

**Symptom.** A task raised an exception without calling `close()`. Its session ended with the reason `shutting_down`, and the exchange kept its orders.

**Cause.** Since Python 3.11.5, asyncio closes a writer when it is collected, and `close()` had just [become a logoff](python-close-is-a-logoff.md).

**Fix.** That close sends no reason code. An abort would discard the written bytes, which earlier releases sent.

**Test.** `StreamEndTest.test_a_dropped_writer_is_no_logoff_in_the_end_event`.
