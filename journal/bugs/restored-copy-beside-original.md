# A restored backup joined the running original

**Found by** an independent model testing the operator's procedures.

**Symptom.** A backup was restored to other addresses and started 3 s before its own etcd. All terminals of the original failed, its logs got lossy seals, and its accounts stayed blocked.

**Cause.** The backup includes each node's saved copy of etcd's node list. The copy dialled those addresses with valid certificates, and the original took it for restarts of its own nodes.
An etcd that is restored from the snapshot supplies the same list until the next `publish`.

**Options.** A cluster identity on peer links does not help, because a backup copies it. Ignoring such a list altogether would leave a node whose address has changed with the names in its cluster file,
which may be fewer than a quorum needs.

**Fix.** `MemberAddressFilter` takes addresses only from a list that has the node at its own `peer_address`. From another list it takes the names, with the entries of the last matching list or of the cluster file. A name that neither has is unreachable.

**Cost.** A node whose cluster file spells its own `peer_address` as another address than the published one no longer learns addresses from etcd, and logs a warning.

**Tools** have no address of their own, and use [another rule](tools-follow-restored-etcd.md).

**Test.** `test_restored_copy_does_not_contact_the_original_cluster`.
