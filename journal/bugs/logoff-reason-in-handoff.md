# A logoff during a handoff lost its reason code

**Found by.** An independent model testing the clients.

**Symptom.** The session's end had no `shutting_down`, so the exchange example did not cancel its orders.

**Cause.** The log group writes that end, from a row that had only the cause.

**Fix.** The source records the code behind the handoff's target, where snapshots carry it without a new format.

**Cost.** If a member of 2aa85e4 writes the end, it has no code.

**Test.** `SessionReasonTest`.
