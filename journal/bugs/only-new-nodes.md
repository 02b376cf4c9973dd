# A cluster file with only new nodes started with empty accounts

**Found by** a model reading the documented limits.

**Symptom.** After every node was replaced at once, accounts started again from their first state, without an error.

**Cause.** The new nodes have exactly the files and peers of a new cluster. Nodes never write the shared directory, so no mark there can tell them.

**Fix.** Each new node needs a status secret from `hst init` or `hst up`, which see the earlier nodes' secrets. Both refuse a cluster file that lists none of those nodes.

**Cost.** To rename all nodes before their first start, delete `credentials/nodes`.

**Existing credentials.** Credentials that were issued while the earlier nodes were still listed pass that check. So each node creates `credentials/nodes/NAME.started`, and a node with an empty disk
does not take the cluster for new if that directory has such files, but none of a member. Unlisted status secrets alone prove nothing, since tables may be deleted before a first start.

**Limit.** New machines that share no credentials directory with an earlier node have every input of a new cluster, and so have earlier names when all disks are empty. Only an explicit command
for a first start could tell them apart, and no cluster that is set up as for 2aa85e4 would then start.

**Test.** `test_init_refuses_a_cluster_file_with_only_new_nodes` and `test_only_new_nodes_with_credentials_start_no_empty_account`.
`test_only_new_nodes_on_new_machines_start_no_empty_account` is the expected failure for the limit.
