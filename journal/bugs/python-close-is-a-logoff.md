# The exchange cancelled the orders of a Python trader that had closed

**Found by** a model rerunning an independent tester's script on the fixed code.

**Symptom.** After `writer.close()`, the trader's resting order was cancelled. With 2aa85e4 it stayed.

**Cause.** Our [fix for failed terminals](exchange-aborted-session.md) made only the reason `shutting_down` a logoff, and Python closed without a reason code.

**Fix.** `close()` sends that code, as `hst connect` does. There is no cost.

**Test.** `StreamEndTest.test_close_is_a_logoff_in_the_end_event`.
