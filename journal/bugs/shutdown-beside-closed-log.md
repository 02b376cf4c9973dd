# Two stopping gateways: one waited for the whole drain timeout

**Found by** `MoveTest.ShutdownWithoutATargetClosesConnectionsBeforeTheDrainTimeout`, in 5 of 110 concurrent runs.

**Cause.** A shutdown ends its drain after 5 s if the last refusal of every other gateway was `shutting_down`. The gateway that stops first closes its log, and then refuses offers with `storage_unavailable`.
That refusal replaced the earlier one, so the second gateway waited 30 s.

**Fix.** A `storage_unavailable` that follows a `shutting_down` within a second keeps the earlier reason. All 100 runs then passed, and their logs had five such refusals. There is no deterministic test.

**The test itself** also timed a directory change between its two shutdowns. Through the controller, that waits up to 6 s for a killed node, which left 0.2 s of the limit; 4 of 52 runs exceeded it.
It now times the two shutdowns alone, as it did before the controller, against the same 15 s. They take about 9 s.
