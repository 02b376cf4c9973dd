# Freed memory kept a connection's secrets

**Found** by an independent model reading the security model. A former owner's heap kept the secret from which later epochs follow.

**Cause.** No destructor overwrote key material.

**Fix.** An epoch's secret and keys, a handshake's result and a queued offer are overwritten when they are destroyed. Copies on the stack and in a peer link's stream buffers remain until
that memory is reused, which docs/security.md states.

**Test.** `SecretErasureTest.DestroyedObjectsKeepNoKeyMaterial`.
