# A session saw an account that lacked its order

**Found by** the simulator.

**Symptom.** A handler ran on a state without one of its session's orders.

**Cause.** An owner that could not send lost its account, and got it back before it had fenced the connection whose turn was void.

**Fix.** An owner ignores grants until such turns are decided.

**Cost.** The claim takes another round.

**Test.** `SessionWithAVoidTurnDoesNotGetItsAccountBack`.
