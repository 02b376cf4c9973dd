# With etcd, a node restarted in its old role

**Found** by an independent model testing the operator's tools. The node reported that it served, and refused every handoff or logon.

**Cause.** A server takes its role from its first view, which was the saved copy of etcd.

**Fix.** That view has the role of the node's cluster file, from which it also loads its credentials.

**Test.** `EtcdStoreTest.NodeStartsInTheRoleOfItsClusterFile`.
