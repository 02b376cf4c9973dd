# A member that was cut off sealed a working owner's log

**Found by.** Independent models testing storage and recorded histories.

**Problem.** After one link had been cut for 35 s, a pause of 2 s failed all of the owner's connections.

**Cause.** The seal timer ran on one member's view, and the pre-vote confirmed only 100 ms of silence.

**Fix.** A member that reaches the owner answers the other's inquiry with a refusing POLL_REPLY, which the previous release tolerates. The timer runs only while a quorum remains without the members that have said so within 2 s.

**Cost.** One message a second during such a cut. A member of the previous release refuses only pre-votes, so it restarts the timer less often.

**Test.** `SealTimeoutTest.MemberThatIsCutOffDoesNotSealAtAShortPause`.
