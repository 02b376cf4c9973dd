# Tools followed a restored etcd to the original cluster

**Found** by reading the [fix for nodes](restored-copy-beside-original.md). With a drill's cluster file, `hst ctl disconnect` closed a connection of the original cluster.

**Cause.** The snapshot lists the original's addresses, the copy has its certificates, and tools preferred etcd's list to their cluster file.

**Fix.** A tool takes addresses from a list only if one node in it has the address that the tool knows, or if all its names are new. Otherwise it keeps its own addresses and warns.
A running feed compares with the last list that it accepted, so it follows nodes that move in turn.

**Cost.** A tool whose cluster file has no current address must get a current file.

**Test.** `test_tools_do_not_follow_a_restored_etcd_to_the_original_cluster` and `MemberAddressFilterTest`.
