# The FIX gateway's sequence number wrapped

**Found** by an independent model testing the clients. After a SequenceReset to 4294967295, a PossDupFlag repeat of an early order was
placed again.

**Cause.** `next_incoming_number_` overflowed to 0.

**Fix.** That number ends the session with a Logout. The state's format is unchanged.

**Test.** `SessionTest.SequenceNumberDoesNotWrap`.
