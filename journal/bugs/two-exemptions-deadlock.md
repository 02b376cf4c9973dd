# The node's and an account's exemption waited for each other

**Found by** an independent model testing the transport.

**Symptom.** With both buffer limits reached, no large order completed for 30 s, and the gateway then aborted a terminal that had not stalled.

**Cause.** One buffer took the node's exemption while its account had room. Another of that account then took the account's, and each needed the other's.

**Fix.** The node's exemption also covers the account's limit, so its holder waits for nothing. One account can thus have two large receive buffers.

**Test.** `BufferLimitTest.NodesExemptOrderDoesNotWaitForItsAccountsExemption`.
