# `key_exchange_group` could not change by a rolling restart

**Found** by an independent model testing access control. The first restarted node never became ready, and the Python client, which has no such setting, could not log on.

**Cause.** The setting was the only group that a party offered or accepted.

**Fix.** It is the preferred group, and X25519, X448, P-256, P-384 and P-521 follow it. A server takes the client's key share, so only a server of an earlier release with another group
costs one more round trip. The setting no longer forbids a group; OpenSSL's provider configuration does.

**Test.** `HandshakeTest.PartiesThatPreferDifferentKeyExchangeGroupsConnect` and `test_rolling_restart_changes_key_exchange_group`.
