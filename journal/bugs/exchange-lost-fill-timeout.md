# A lost fill waited for 90 s of session time

**Found by** an independent model testing the clients.

**Symptom.** A trader that logged on 100 s after its gateway's loss had to wait another 90 s for an unacknowledged fill.

**Cause.** The outbox capped each interval between two checks, so that a stall would not expire a running session's fills. Only sessions run those checks.

**Fix.** The cap applies only to a connection whose session runs on this node. The time still starts again when the account moves, because the nodes share no clock.

**Test.** `FillOutboxTest.TimeWithoutASessionCountsForALostFill`.
