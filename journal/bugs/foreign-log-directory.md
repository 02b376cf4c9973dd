# A node adopted another cluster's log directory

**Found by** a model reviewing faults.

**Symptom.** A node that started on another cluster's directory, last written by e07677a, gave that cluster's orders to the feed.

**Cause.** Only the file `owner-*` identified a directory, and e07677a wrote none.

**Fix.** Without that file, `determine_log_origin` compares the stored secrets of the directory's own logs with those that the node's status secret yields, before recovery. Asking the other members would not work:
one with an empty disk denies the node's true logs.

**Cost.** After a status secret is replaced, the operator creates the file that the error names, instead of deleting one.

**Limit.** With one copy, no stored byte depends on a secret, and no other node knows the log. Such a directory of an earlier release is adopted with a warning, because a refusal would stop every upgrade.

**Tests.** `test_replicated_directory_of_another_cluster_is_refused` and `test_replicated_directory_of_another_node_is_refused`.
