# Nodes that returned with their disks outvoted a revocation

**Found** by an independent model testing the operator's tools. Four of seven nodes were removed, accounts were revoked, and the four were added again. The accounts traded.
Conversely, their old entries undid an `unrevoke` on every node.

**Cause.** A list had no age, so a node that had never heard of an entry voted against it.

**Fix.** Without etcd, each node keeps the timestamp of the last command for each entry. It copies an entry that two nodes have from after every known `unrevoke`, and none from before its own `unrevoke`.
Another node's `unrevoke` never overrules a majority, or a revoked operator could lift its revocation through one uninformed node.

**Cost.** An operator who reaches two nodes that have missed its revocation can add entries everywhere.

**Limit.** The returning nodes keep their own old entries unless [most nodes have the `unrevoke`](missed-unrevoke.md), and one remaining node is not enough. A returning majority can serve before the other replies of its first poll arrive.

**Test.** `test_returning_majority_copies_a_revocation_from_its_absence` and `RevocationVotesTest.MergeTable`.
