# An upgrade that also left etcd lost the revocations

**Found** by an independent model testing the fixes to access control. After one rolling restart from 2aa85e4 with etcd to this release without it, a revoked account traded, and no node had a record of it.

**Cause.** With etcd, 2aa85e4 saves revocations only in `etcd-directory.toml`. A node that started without etcd deleted that file unread.

**Fix.** The node adds the copy's revocations to `directory-view.toml` before the deletion. An unreadable copy makes the node wait for another's list.
The first version did so only if the copy was the newer file, and another model lost the revocations by moving the directories with `cp -r`.

**Cost.** If the cluster left etcd on 2aa85e4, the copy's revocations apply again at the upgrade, until `unrevoke` is repeated.

**Test.** `CopiedRevocationTest.NodeThatLeavesEtcd*`.
