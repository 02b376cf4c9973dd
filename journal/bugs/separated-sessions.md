# A session that could not join its account stalled

**Found by** an independent model testing accounts.

**Symptom.** Sessions neither traded nor failed if the owner was full, was draining or an admission node, or refused their state.

**Cause.** The owner refused both the claim and the handoff, for ever.

**Fix.** 2 s after a failed move, the claimant sends RELEASE_REQUEST, and the owner gives up the account. Its own sessions follow, or ask in turn. A handoff that only times out counts as failed if the session has input, so an idle paused terminal takes nothing from the others. Closing the session would have been simpler, but a refused connection is promised to keep trading.

**Cost.** While neither side can move, orders wait a few seconds. An owner of 2aa85e4 gets no such request.

**Test.** `AccountSeparationTest`.
