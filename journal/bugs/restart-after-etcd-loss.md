# A restart after the loss of etcd dropped the published members

**Found** by an independent model testing access control and the directory. A move to an added gateway failed.

**Cause.** While etcd had no members, a new process fell back to its cluster file and overwrote its saved list.

**Fix.** A comment in `etcd-members.toml` marks a published list, and such a list is the fallback. Without one, an edited cluster file applies as before.

**Test.** `EtcdStoreTest.OnlyPublishedMembersOutlastARestart`.
