# A key in jwt-keys.pem was dropped silently

**Found by** an independent model testing access and configuration.

**Symptom.** An `RSA PUBLIC KEY` block before a `PUBLIC KEY` block hid the second. The reload reported success, and that key's tokens were rejected.

**Cause.** The file was split only at `END PUBLIC KEY`, and OpenSSL reads one key from each part.

**Fix.** A part with several blocks is an error, so a reload keeps the previous keys.

**Test.** `test_reload_drops_no_jwt_key` in `tests/regression`.
