# No revocation was copied between IPv6 peer addresses

**Found by** an independent model testing the [copying of revocations](revocations-after-disk-loss.md).

**Symptom.** With an IPv6 `peer_address` and an IPv4 `address`, a revoked account traded after two disks had been replaced in turn.

**Cause.** The poll went to the peer addresses, but its socket had the address family of the control addresses.

**Fix.** The poller's client takes its family from the peer addresses. No cost.

**Test.** `test_revocations_are_copied_between_ipv6_peer_addresses`.
