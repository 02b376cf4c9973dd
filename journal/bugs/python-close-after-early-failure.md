# `wait_closed()` raised although every byte was saved

**Found by** an independent model testing the connectors.

**Symptom.** With `initial_offset=1000` and a logon reply that arrived together with a failure, a later close raised `closed_locally`.

**Cause.** The transport read its written offset from the library at the logon, and used 0 if the connection had already ended.

**Fix.** It counts from `initial_offset`. No cost.

**Test.** tests/python/test_resume.py: `test_a_close_succeeds_if_the_connection_had_ended_at_the_logon_reply`.
