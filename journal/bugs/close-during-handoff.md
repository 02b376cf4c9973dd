# A close during a handoff ended the session late, as `owner_lost`

**Found by.** An independent model testing recorded histories.

**Problem.** Of 24 clients that aborted during a move, 5 to 7 got the wrong cause, some after 60 s.

**Cause.** The client sent CLOSE only to the source and fenced the target. The source left its placeholder cause in the log, and the members waited for `resume_timeout`.

**Fix.** The client also sends CLOSE to the target, and delays its fence as after any other close. The source records the cause, and the end then waits only for the answer about the target. A first version omitted the reason from that CLOSE, which the simulator caught.

**Cost.** Such a client gets its final offset up to 1 s later.

**Test.** `SessionEndTest.AbortAtEachStepOfAHandoffEndsAtOnceAsClosedByPeer`.
