# `revoke --certificate` ignored a second certificate

**Found by** an independent model testing the operator's procedures.

**Symptom.** With two leaked certificates in one file, the command exited with status 0, and the second key still read the feed.

**Cause.** It read only the first certificate, because a file may continue with that certificate's issuers.

**Fix.** It refuses a file with a certificate outside the chain of the first. Revoking all of them would also revoke the authority in a chain file.

**Test.** `test_revoke_refuses_a_file_with_two_unrelated_certificates`.
