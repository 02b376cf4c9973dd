# Pending handshakes locked out operators and peers

**Found** in the [review of assumptions](../assumptions-review.md): 128 addresses could hold every slot.

**Cause.** A slot was freed only after `liveness_timeout`.

**Fix.** At the limit, a validated address with few pending handshakes takes the oldest slot once that is 1 s old, plus 1 s for each one that it has pending. A newcomer therefore
precedes the addresses that renew their slots. A reserve for operators is impossible, because a certificate arrives only in the last flight. Without a minimum age, a
storm of honest logons would evict handshakes faster than they finish. The cost: at the limit, a handshake that is slower than 1 s can fail.

**Test.** `ListenerTest.ManyHostsCannotKeepAllPendingHandshakes`.
