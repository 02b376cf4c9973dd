# Added nodes took each other's empty lists as complete

**Found** by an independent model testing the operator's tools. After 28 nodes were added to three, up to ten served revoked accounts.

**Cause.** A round was conclusive if all eight sampled nodes answered, although none had a list.

**Fix.** Only a round that asks every member can find that a cluster is new, and not while a running node withholds its answer. In a large cluster the first three members ask all others,
and each other node includes one of them in its sample. Letting every node ask all would cost a million handshakes among 1,000 nodes. Such a cluster's first start takes about 1 s longer,
or 6 s if a node is down.

**Test.** `test_added_nodes_do_not_take_each_other_for_a_new_cluster` and `test_new_large_cluster_serves_without_its_first_node`.
