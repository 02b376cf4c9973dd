# Each kill during a write left a temporary file

**Found** by a model running the soak, which exceeded its limit on the size of the directory view. Three nodes had a second, partial `directory-view.toml`.

**Cause.** `write_file_atomically` renames a temporary file with a random name, and nothing removed it after a crash.

**Fix.** A node removes such files from its log directory at its start, and `hst log` those of its cursor. The writer locks its file, because a node reads its view before it locks the directory, and has no such lock with `log = false`.

**Cost.** The names now end in `.hst-tmp.XXXXXX`, since the former pattern also matches a user's `NAME.backup`. The files of earlier releases therefore stay, as do those of `hst init`, `hst token` and `hst ctl`.

**Test.** `TemporaryFilesTest` and `test_start_removes_the_temporary_files_of_interrupted_writes`.
