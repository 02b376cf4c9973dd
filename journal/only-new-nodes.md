# A cluster file with only new nodes started with empty accounts

**Found by** a model reading the documented limits.

**Symptom.** After every node was replaced at once, accounts started again from their first state, without an error.

**Cause.** The new nodes have exactly the files and peers of a new cluster. Nodes never write the shared directory, so no mark there can tell them.

**Fix.** Each new node needs a status secret from `hst init` or `hst up`, which see the earlier nodes' secrets. Both refuse a cluster file that lists none of those nodes.

**Cost.** To rename all nodes before their first start, delete `credentials/nodes`.

**Limit.** Credentials that were issued while the earlier nodes were still listed pass the check, and so do earlier names with empty disks. No node or tool then has evidence of the accounts.

**Test.** `test_init_refuses_a_cluster_file_with_only_new_nodes`.
