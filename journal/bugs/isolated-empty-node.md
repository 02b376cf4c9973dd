# An isolated node with an empty disk admitted revoked parties

**Found** by reading the fix for [lost disks](revocations-after-disk-loss.md). A node with an empty disk that reached nobody within 1 s answered a revoked operator.

**Cause.** The node took silence for a new cluster. After its next restart, the files of its own first start also counted as a saved list. A node with an old disk served until its first poll ended.

**Fix.** Clients wait until a node with a list answers, or until most nodes answer that they have none. The file `revocations-unknown` precedes all others on an empty disk
and is removed after the copied list is saved. Every start waits for the first poll, which is decided as soon as most voters agree. Nodes of earlier releases count as
running, or a cluster with `log = false` could not be upgraded. Requiring all nodes was rejected by reasoning: one dead machine would block a first start.

A new cluster now serves only when most of its nodes run, and a restart without most of the others takes 1 s longer.
[Later changes](empty-majority.md) cover a majority of empty disks, nodes of earlier releases and peer links.

**Test.** `test_isolated_node_with_empty_disk_rejects_revoked_operator` and `test_new_cluster_serves_without_a_minority_of_its_nodes`.
