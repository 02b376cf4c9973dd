# A handwritten revocation in an older directory file was ignored

**Found** by an independent model testing access control and the directory. An account traded although the file listed it.

**Cause.** A file with a revision below that of an `unrevoke` or `undrain` never restored the entry, and an editor keeps the revision comment.

**Fix.** The node saves the last lower revision that lacked the entry, in a new table of `directory-view.toml`. The same revision with the entry is an edit, which applies.
A copy that was edited before the node read it is still indistinguishable from an old one.

**Test.** `FileStoreTest.EditOfAnOlderCopyRestoresALiftedMarkAndRevocation`.
