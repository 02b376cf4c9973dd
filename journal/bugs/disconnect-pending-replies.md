# A disconnect truncated a reply

**Found by** an independent model testing access control.

**Symptom.** After `hst ctl disconnect`, a slow terminal got 18,936 replies and 67 bytes for 18,937 saved orders.

**Cause.** The close waited for written bytes, but not for those that the session produces in `handle_writable()`.

**Fix.** A disconnect stops input, timers and other writers, and runs that handler until the session stops requesting it.

**Cost.** A session that always requests it is closed after `liveness_timeout`.

**Test.** `DisconnectWaitsForPendingReplies`.
