# The bridge dropped a TCP urgent byte

**Found** by an independent model testing the connectors. `buy 100` sent with MSG_OOB was saved as `buy 10`.

**Cause.** `recv()` skips the urgent byte by default.

**Fix.** The listener sets SO_OOBINLINE. No cost.

**Test.** `ListenTest.UrgentByteStaysInTheStream`.
