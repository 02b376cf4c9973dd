# Files from before a change of the store decide a node's revocations (open)

**Found by** an independent model testing the operator's tools.

## Leaving etcd undoes an `unrevoke` and an `undrain`

**Cause.** The directory file from before the adoption of etcd is read as current. With etcd, a node records no lifted entries.

**Not fixed.** The node cannot tell that file from one that an operator has written for the change, and ignoring such a file would admit a revoked account. Deleting the old file avoids the bug.

**Test.** `CopiedRevocationExpectedFailureTest.NodeThatLeavesEtcdKeepsAnUnrevokeThatItsDirectoryFileLacks`.

## A copied log directory of 2aa85e4 loses a revocation at a return to etcd

**Symptom.** A cluster of 2aa85e4 left etcd and revoked an account. Its log directories were copied without their modification times, and it started with this release and etcd. The account traded.

**Cause.** A start with etcd ignores `directory-view.toml` if `etcd-directory.toml` is newer.

**Not fixed.** 2aa85e4 leaves files with the same content after an `unrevoke` with etcd, so only their times tell the two histories apart. Reading both files would undo that `unrevoke` at each such upgrade.
This release deletes its copy of etcd when it leaves etcd, so its own files are not affected.

**Test.** `EtcdStoreExpectedFailureTest.ViewFileThatFollowsTheCacheRevokesAfterACopyOfTheDirectory`.
