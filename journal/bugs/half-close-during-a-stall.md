# A half-close during a stall was not reported

**Found by** an independent model testing the transport.

**Symptom.** A client closed its direction while the gateway had no quorum. The gateway saw that only with the next keepalive, 20 s after the stall.

**Cause.** The end of a stall repeated `Readable` only for connections with unread bytes.

**Fix.** It also does so for a connection whose peer has finished.

**Test.** `StreamProgressTest.HalfCloseDuringAStallIsDeliveredWhenTheStallEnds`.
