# A node with an empty disk never served among nodes of 2aa85e4

**Found** by an independent model testing access control and the directory. The node stayed at `revocations_unknown`.

**Cause.** It counted a peer as running only after `Connected`, but a gateway that does not know the request closes the connection first. In a large cluster it also judged by a sample.

**Fix.** `Closed` carries the result of a handshake that the server has completed and then refused. A waiting node that meets an earlier release asks all members, at one handshake each.
A current gateway that does not list the node yet now also counts as withholding its list.

**Test.** `EmptyDiskUpgradeTest`.
