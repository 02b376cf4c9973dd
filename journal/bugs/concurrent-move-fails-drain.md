# A concurrent move with a short timeout made a drain fail

**Found by** an independent model testing the session fixes.

**Symptom.** While a terminal was paused, `hst ctl move --timeout 1s` made a drain with a timeout of 30 s exit with status 1 after 1.6 s.

**Cause.** A connection has one handoff request. A second operation replaced its plan, and every operation got the result of that plan. Likewise a move outlasted its own timeout behind a later drain,
and an undrain cancelled a move that preceded the drain.

**Fix.** The later plan only suspends the earlier one, which keeps its own deadline and continues if the later one fails or is cancelled. A drain still replaces a drain.

**Cost.** None in format or speed.

**What remains.** A handoff that is already running is not redirected, as in 2aa85e4, so the later command can fail with "a concurrent request moved it".

**Test.** `ConcurrentMoveTest`. `LaterMoveRedirectsARunningHandoff` is an expected failure.
