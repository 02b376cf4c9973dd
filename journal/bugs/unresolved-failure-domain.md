# An unresolved host name stops a cluster on one machine

**Found** by an independent model testing the operator's tools. Three nodes on one machine had no quorum while the name of a fourth had never resolved.

**Cause.** The default failure domain is a node's IP address. The unresolved node counts as a second domain, and then every quorum needs two.

**Why it stays.** A node cannot tell that cluster from one on two machines whose second name does not resolve here. If it assumed one domain there, it would acknowledge orders that one machine holds.
The other machine and the feed, which may resolve every name, rely on each quorum spanning two domains: the feed could conclude that no log has committed, and omit those orders.
Waiting is the only answer that is right in both cases. An explicit `failure_domain` removes the doubt.

**Test.** `test_cluster_on_one_machine_serves_with_an_unresolved_host_name`, an expected failure.
