# The size of an ECDSA signature was not checked

**Found by** a model reading cjose's source.

**Symptom.** A valid ES256 signature with padded integers was accepted, against RFC 7518.

**Cause.** cjose splits a signature of any size in half.

**Fix.** `JwtKey` requires its algorithm's size.

**Test.** Two rows of the rejected tokens in `tests/security/test_external_credentials.py`.
