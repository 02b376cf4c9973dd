# The bridge lost replies without a report

**Found** by an independent model testing the connectors. If the HST connection had completed, neither a peer's reset nor the end of the 10
s after SIGTERM printed a line, although replies were discarded.

**Cause.** The result was final before the socket had delivered the last bytes.

**Fix.** The bridge then prints a failure line too. It cannot return those replies to the gateway, which has their acknowledgement. No cost.

**Test.** `ListenTest.RepliesThatAreLostAfterTheCompletionAreReported`.
