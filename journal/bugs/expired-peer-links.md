# Links outlasted their certificates

**Found** in the [review of assumptions](../assumptions-review.md). Nodes whose certificates had expired kept committing orders.

**Cause.** Only a handshake checked the validity.

**Fix.** A `PeerIdentity` has its chain's earliest expiry. Once a second, a node aborts the peer links and the connections of operators and consumers that have passed it. The transport reads no wall
clock, so the caller passes the time. A cluster whose certificates expire now stops committing. After a rotation, the old links reconnect once, when the old certificates expire.

**Test.** `test_peer_links_end_when_their_certificates_expire` and `test_connections_outlast_the_expiry_of_replaced_certificates`.
