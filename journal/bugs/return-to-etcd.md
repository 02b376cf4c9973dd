# A return to etcd applied the copy of an earlier etcd

**Found** by an independent model testing the operator's tools. An account that had been admitted again in between was rejected, and a node that had been added was dropped.

**Cause.** Nothing removed `etcd-members.toml` and `etcd-directory.toml` while the cluster used the directory file.

**Fix.** A node that starts without etcd deletes them, once [their revocations](upgrade-that-leaves-etcd.md) are in `directory-view.toml`.

**Test.** `test_return_to_etcd_ignores_the_copy_of_an_earlier_etcd`.
