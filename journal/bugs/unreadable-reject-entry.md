# An unreadable reject entry was ignored

**Found** by an independent model testing access control. With an indented or UTF-16 reject entry in `authority.pem`, a terminal logged on
at the rejected node without a message.

**Cause.** OpenSSL skips all text that it does not recognize as PEM.

**Fix.** Loading fails if a reject entry's BEGIN line does not start in the first column, or if the text contains NUL bytes. The cost: an
entry can no longer be disabled by commenting it out.

**Test.** `test_an_unreadable_reject_entry_is_an_error` in tests/security/test_revocation.py.
