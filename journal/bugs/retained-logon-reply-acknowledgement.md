# A resumed connection could not end with deferred acknowledgement

**Found by** an independent model testing the connectors.

**Symptom.** The logon reply arrived together with a failure, and no data followed the resume. Even `hst_abort()` then reported no end.

**Cause.** The connector consumed the retained reply without acknowledging it, and `Closed` waits for every consumed byte.

**Fix.** It acknowledges the reply. No cost.

**Test.** `DeferringConnectorTest.LogonReplyThatWasReadAfterTheFailureIsAcknowledged`.
