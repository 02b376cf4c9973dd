# Empty disks admitted revoked parties when no node could supply the list

**Found** by an independent model testing access control, and by reading the [earlier fix](isolated-empty-node.md).

**Symptom.** A revoked account traded after most nodes had lost their disks while the others were down, or after one had among nodes of 2aa85e4. Once such nodes had restarted,
their empty lists outvoted the real one for good. A waiting node also accepted the peer links of a revoked key.

**Cause.** A majority of empty disks counted as a new cluster, and any list that a node had served with counted as complete at its next start.

**Fix.**

- A majority suffices only at a likely first start: the authority is under an hour old, and no node has left a `*.started` file beside the credentials. Otherwise all nodes must answer.
  The file is proof, but the packaged unit cannot write it; the age covers that case. In both cases the node must have read its directory, since etcd may have the list.
- A running node of an earlier release has a list that it cannot send, so the node waits, unless this is a likely first start: a new cluster may mix releases. With etcd it has the list. With `log = false`, an upgraded node may have no file at all, and must serve.
- A list from a majority start stays incomplete on disk until all nodes, or one with a complete list, have answered.
- After 5 s of waiting, a node ends and refuses peer links. Refusing them at once was rejected by reasoning: it would delay every disk's repair.
- A waiting admission node rejects logons after 2 s with a retry delay. Before, it kept them, and the terminal tried no other node.

**Cost.** A later first start needs all nodes, and a first start needs etcd. An upgrade must begin with a node that has its disk.

**Limit.** With read-only credentials, in the first hour of an authority, a cut-off majority of empty disks has exactly the inputs of a first start without a minority, and so has an empty disk among nodes of 2aa85e4. Above nine nodes its lists then count as complete,
because the other members sample and would otherwise each ask all.

**Test.** `tests/regression/empty_disk_cases.py` and `EmptyDiskUpgradeTest`.
