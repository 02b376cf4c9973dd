# SIGTERM to the bridge cancelled a trader's orders

**Found by** an independent model testing the connectors.

**Symptom.** The session's end lacked `shutting_down`, so the exchange example took the logoff for a failure.

**Cause.** The listener passed on only the reason's text.

**Fix.** It passes the whole reason. No cost.

**Test.** `test_terminated_bridge_logs_off` in `tests/regression`.
