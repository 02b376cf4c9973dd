# Two returning nodes undid an `unrevoke`

**Found** by an independent model testing the fixes to access control. Two of five nodes were removed before an `unrevoke`, and the others' disks were replaced. When the two returned, every node revoked the account again.
A node that had missed an `unrevoke` also kept the entry for good.

**Cause.** Nodes copied only revocations, so the record of an `unrevoke` ended with the disks that had received it.

**Fix.** Without etcd, a node copies an `unrevoke` and its timestamp if most of the nodes that it asks have it, and it is known to follow every list's `revoke`.
Silent nodes count against it, so that one node cannot lift an entry.

**Limit.** A node keeps an entry that has no timestamp, or that its directory file lists, because it may be the later one. It also keeps a key's: the revoked operator may have sent the `unrevoke`
to a majority that was absent for the `revoke`. Such an operator can now lift an account's entry on all nodes, instead of on that majority.

**Test.** `RevocationVotesTest`, `CopiedRevocationTest.CopiedUnrevokeDoesNotOverruleTheDirectoryFile` and `test_returning_node_and_empty_disk_copy_an_unrevoke`.
