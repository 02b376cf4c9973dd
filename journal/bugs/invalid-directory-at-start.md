# A start with an invalid directory file lost the drain mark

**Found by** an independent model testing the operator's tools.

**Symptom.** A drained gateway that restarted while `directory.toml` had a syntax error was ready, and saved orders that its removal would not have copied.

**Cause.** The node started from an empty directory, and had removed the mark from `directory-view.toml` once the directory file had it.

**Fix.** That of a [redeployed file](redeployed-directory-file.md): the view file keeps a command's mark until a file of that revision or a higher one removes it.

**Test.** `test_start_with_invalid_directory_file_keeps_drain_mark`.
