# The FIX gateway ignored all orders after a second gap

**Found by** an independent model testing the connectors.

**Symptom.** A resend that itself skipped a number got no further ResendRequest.

**Cause.** The gateway sent none until the client had repeated the message that revealed the first gap.

**Fix.** It sends one for each expected number. The state keeps its layout, and either release can continue the other's.

**Test.** `SessionTest.GapInsideAResendIsRequestedOnce` in tests/fix.
