# The tools trusted revoked certificates after etcd was adopted or restored

**Found by** an independent model testing the operator's tools.

**Symptom.** etcd was adopted while the cluster was stopped, or restored from an old snapshot. The nodes kept their revocations, but `hst ctl` and the feed accepted a revoked node and a revoked operator, even after `hst ctl publish`.

**Cause.** The tools read only etcd's list. `publish` copied the nodes' revocations only while etcd had no members, even if no node answered.

**Fix.** Each `publish` adds the entries that etcd lacks, and that more of the answering nodes list than omit, by at least two.

**Cost.** Each `publish` waits up to 2 s for a node that is down. If most of the answering nodes have missed an `unrevoke`, it restores that entry.

**What remains.** The tools lack those entries until a `publish` that the nodes answer. They would have to ask the nodes in each command, as they do without etcd. That was not built.

**Test.** `DirectoryTest.LaterPublishCopiesTheRevocationsThatARestoredEtcdLacks`. `DirectoryExpectedFailureTest.ToolsKnowTheRevocationsThatARestoredEtcdLacks` shows the remainder.
