# An order hung after the path MTU fell

**Found by** an independent model testing the transport.

**Symptom.** The MTU fell between an order's header and its body. The client repeated one oversized datagram for ever, while keepalives held the connection open.

**Cause.** The sender returned to the base size only at exactly the third timeout. Timeouts also count while the peer holds an incomplete message, so the count had passed three before the body was sent.

**Fix.** Every timeout from the third on returns to the base size if bytes are in flight. The cost is a new MTU search after a single loss that follows such a wait.

**Test.** `StreamProgressTest.OrderCompletesIfThePathMtuFallsInsideIt`.
