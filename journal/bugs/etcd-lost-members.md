# A rebuilt etcd reverted the membership

**Found** by an independent model testing the operator's tools. Nodes dropped those that had been added since their start, and groups lost their quorums.

**Cause.** Without a `members` key, a node fell back to the cluster file of its start.

**Fix.** It keeps the last published list.

**Test.** `EtcdStoreTest.PublishedMembersOutlastDataLoss`.
