# An invalid authority was reported under another file's path

**Found by** an independent model testing damaged files.

**Symptom.** With an invalid `authority.pem`, the error named `operator.pem`, and advised to renew it.

**Cause.** One call validated both files, and its error got the path of the last one.

**Fix.** The authority is validated alone first, which costs one more TLS context for each load.

**Test.** `test_error_names_the_invalid_authority_file`.
