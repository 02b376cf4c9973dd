# A crashed terminal's order was placed after its resend

**Found by** an independent model checking clients' histories.

**Symptom.** A logon with a pipelined order waited for its account on another gateway. Its terminal crashed, and the successor ended that connection and resent the order. Both were placed.

**Cause.** A session is listed when it meets its account, and `end_session()` recorded nothing for an unlisted one.

**Fix.** It records a final entry with the largest offset, which `list_sessions()` omits. Offset 0 would be wrong for a session that has left the list.

**Cost.** A node of 2aa85e4 lists such an entry with that offset. An application that ends only listed sessions, and not the one that its terminal names, needs [a second fix](unlisted-logon-order.md).

**Test.** `LogonThatWasEndedBeforeItMetItsAccountPlacesNoOrder`.
