# An older directory file undid `undrain` and `unrevoke`

**Found** by an independent model testing the operator's tools. The node drained again, and the revocation outlasted the current file.

**Cause.** A node kept the revision of a mark that a command had set, but not of an entry that one had lifted.

**Fix.** It saves those revisions too, and overrules the entry in a file with a lower one. A file without a revision may be handwritten, so its marks and revocations apply.
[A later change](older-file-remainders.md) covers cleared overrides and replaced disks.

**Test.** `FileStoreTest.OlderCopyOfTheFileUndoesNoUndrainOrUnrevoke`.
