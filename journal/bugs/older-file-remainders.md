# An older directory file restored overrides and hid edits

**Found** by an independent model testing access control and the directory.

**Symptom.** The file restored a cleared override on every node, and lifted marks and revocations on a replaced disk. A lifted entry that an editor had added to it was ignored.

**Cause.** [The record of lifts](redeployed-lifts.md) omitted overrides, existed only on each node's disk, and had no lower bound.

**Fix.** It covers overrides, and an empty disk copies the lifts that most complete lists have. A node also keeps the first revision at which each entry was set. A copy from before that cannot have listed
the entry by itself, so it has been edited.

**Cost.** `directory-view.toml` keeps up to four lines for every account that ever had an override.

**Limit.** An entry that was set and lifted twice has one range. An edit of a copy from between those times applies only if the node has read the copy before.

**Test.** `LocalChangesTest`, `test_older_directory_file_restores_no_cleared_override` and `test_empty_disk_takes_no_lifted_revocation_from_older_directory_file`.
