# An unrevoke was lost after a restore of etcd

**Found** by reading the [order of etcd's changes](etcd-change-order.md), and confirmed by the test.

**Cause.** A node that had not yet read the restored etcd took the request's low revision for that of a late request, and dropped it. The revocation that the node keeps then outlasted etcd's.

**Fix.** Such an unrevoke stays without effect while the stored state has the entry, and lifts it when a later state lacks it. A read that confirms the stored state after 10 s removes it.

**Test.** `EtcdStoreTest.UnrevokeAppliesAfterARestoreToALowerRevision`.
