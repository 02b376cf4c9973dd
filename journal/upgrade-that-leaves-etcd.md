# An upgrade that also left etcd lost the revocations

**Found** by an independent model testing the fixes to access control. After one rolling restart from 2aa85e4 with etcd to this release without it, a revoked account traded, and no node had a record of it.

**Cause.** With etcd, 2aa85e4 saves revocations only in `etcd-directory.toml`. A node that started without etcd deleted that file unread.

**Fix.** If the copy is newer than `directory-view.toml`, the node adds its revocations to that file before the deletion. An unreadable copy makes the node wait for another's list.

**Cost.** If the cluster left etcd on 2aa85e4 and no command has changed a node's file since, the copy's revocations apply again at the upgrade.

**Test.** `CopiedRevocationTest.NodeThatLeavesEtcd*`.
