# A slow consumer never reconnected

**Found by** an independent model testing the connectors.

**Symptom.** With a batch callback of 2.1 s and steady orders elsewhere, a restarted node stayed unreachable.

**Cause.** An attempt was replaced after 2 s, which passed inside the consumer's own callback before the first round trip.

**Fix.** An attempt also gets eight polls.

**Cost.** Such a consumer replaces a silent attempt later.

**Test.** `FeedClientTest.SlowConsumerCompletesItsHandshakeWithARestartedNode`.
