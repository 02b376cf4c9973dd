# Adopting etcd lifted every revocation

**Found** by an independent model testing access control. After `publish` and a rolling restart, a revoked account traded and a revoked
operator issued requests.

**Cause.** With etcd a node read only its copy of etcd, and `publish` copied only the members.

**Fix.** A node keeps its revocations in `directory-view.toml` with either store, and the first `publish` copies those of the running nodes.
Copying the directory file, which is stale once etcd is in use, revived lifted entries in a rebuilt etcd. The cost is one more file write for each change. A newer copy of etcd takes precedence:
an independent model found that the first version revived entries which an earlier release had unrevoked.

**Test.** `EtcdStoreTest.RevocationsOutlastAChangeOfTheStore`.
