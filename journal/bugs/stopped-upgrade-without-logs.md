# A stopped cluster with `log = false` needs all nodes after the upgrade

**Found** by an independent model testing the fixes to access control. Five nodes of 2aa85e4 stopped, and four started on this release. They stayed at `revocations_unknown`.

**Cause.** With `log = false`, a node of 2aa85e4 that has received no command leaves no file.

**Why it stays.** The four have exactly the inputs of four [replaced machines](empty-majority.md) whose absent peer has the only revocation list: no files, no `*.started` markers, and an old authority.
Serving in one case admits revoked parties in the other, and nodes without logs are the likeliest to have disks that do not last.
Neither an existing `log_directory` nor a writable credentials directory tells the cases apart, since a new volume and a new machine have those too.

**Upgrade step.** Upgrade node by node, or start every node once, or give one node a `directory-view.toml` with `undrained = []` before its start.

**Test.** `test_upgraded_cluster_without_logs_starts_without_one_node`, an expected failure.
