# A brief queue delay tripled the drain of distant clients

**Found by** CI: `FaultScenarioTest.UnpacedLossyDrainAtLongRtt` moved 607 connections instead of at least 620 before its terminals closed. Its drain took 4.3 s instead of 1.6 s.

**Cause.** The [fix for overloaded drains](overloaded-default-drain.md) keeps its window once the source has had a queue delay, for which two waits of 6 ms suffice.
The window counted moves. At an RTT of 230 ms and 30% loss a move takes a second, nearly all of it idle, so the source started 41 per second until its postponement of 5 s ran out.
Ten pauses of the source for 12 or 30 ms, around the start of the drain, failed that scenario in two of three runs.

**Fix.** A move fills less of the window if its client's minimum RTT exceeds 30 ms, in proportion. A target's credit follows the same rule. With the same pauses, the drain took 1.6 to 2.3 s.

**Cost.** None for clients within 30 ms. `ConnectionInfo` has the new field `min_rtt`.

**Test.** `OverloadedDrainTest.DoesNotIdleBehindDistantClients`: the drain takes 2.5 s of virtual time, and 6.4 s without the fix. The scenario is unchanged.
