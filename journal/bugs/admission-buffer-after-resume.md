# A session that resumed at an admission node hung on a large order

**Found by** an independent model testing the transport.

**Symptom.** With no gateway left, an order of 100,000 bytes got neither a reply nor a failure.

**Cause.** An admission node limited every receive buffer to 64 KiB. That limit is meant for clients that have shown no token.

**Fix.** `max_accepted_receive_buffer_size` applies it only to new connections.

**Test.** `ResumeLimitTest.AdmissionNodeReceivesALargeOrderOfAResumedSession`.
