# Revoking an intermediate authority had no effect

**Found** by an independent model reading the access documents.

**Cause.** A `PeerIdentity` had only the fingerprint of the leaf's key.

**Fix.** It has those of the verified chain, and nodes, `hst ctl` and the feed test all of them. The command refuses the operator's own issuer, marks the nodes below the authority as drained, and fails
while a node runs an earlier release. A handshake hashes one more key for each authority.

**Test.** `test_revoked_intermediate_authority_revokes_its_certificates`.
