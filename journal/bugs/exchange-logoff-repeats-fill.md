# The exchange resent a fill after a logoff

**Found by** an independent model testing the session fixes.

**Symptom.** After SIGTERM within about 200 ms of a fill, the next logon got that fill again, marked.

**Cause.** The gateway read the saved offset in a timer. The last acknowledgement arrives with the close, after which a session could not ask for it.

**Fix.** `SessionEnd::unsaved_size` reports it, and the outbox resends only the fills that can lie in those bytes. There is no cost.

**Test.** `FillOutboxTest.EndOfAConnectionResendsOnlyTheFillsInItsUnsavedBytes` and `EndedSessionTest.EndReportsTheUnsavedSize`.
