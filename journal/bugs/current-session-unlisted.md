# A trading session left the list in a move

**Found by** an independent model testing accounts.

**Symptom.** After a move, `list_sessions()` lacked an idle session, and `end_session()` could not end it.

**Cause.** The new owner took a session that had not arrived yet for a past one.

**Fix.** An entry stays for ten liveness timeouts, unless it is final or this owner has seen its connection close.

**Cost.** For that time the list can exceed 256 past sessions, up to 16,384.

**Test.** `SessionThatArrivesAfterItsAccountStaysListed`.
