# Deploying the directory file again undid a drain

**Found** by an independent model testing the operator's tools. On nodes that share the file with `hst ctl`, a drained gateway served again
after the original file was deployed.

**Cause.** A node forgot a command's change once its file had it, and could not tell an older copy from a later edit or `undrain`.

**Fix.** `hst ctl` counts its writes in a comment of the file, and sends that revision with the change. The node keeps the mark or override,
and only a file with that revision or a higher one removes it. Keeping it until a request arrives would have lost an `undrain` of a stopped
node. The cost: each node writes its view file for each command, and an edit must keep the comment.

A file that an earlier release's `hst ctl` wrote has no revision. It first counted as current, so that such a tool could undrain a stopped node.
But after an upgrade the deployed copy usually is such a file, and it undid the drain. A node cannot tell the two apart, so it now keeps the mark:
that `undrain` has exited with status 1 and can be repeated, whereas a lost drain puts orders on a node that is about to be removed.

**Test.** `FileStoreTest.CommandsOutlastAnOlderCopyOfASharedFileButNotAnEdit`.
