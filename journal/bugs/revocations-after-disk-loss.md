# A lost disk readmitted a revoked party

**Found** by an independent model testing access control. After one node restarted with an empty disk, or one flipped bit in
`directory-view.toml`, a revoked operator read new orders and drained it. A node that was unreachable during `revoke` never learned of it
either.

**Cause.** Nodes never exchanged their revocations.

**Fix.** Each node polls up to eight others at its start and every 30 s, and adds what a majority lists, counting its own saved list.
The first version took half of the answers, and an independent model showed that one old disk then undid an `unrevoke` on all of three nodes. A node without a usable
saved list delays its clients until the first round has ended.

Versioned entries, which would also spread an `unrevoke`, were rejected by reasoning: a revoked operator who finds one uninformed node could
then lift its own revocation everywhere. With the union of the lists, one revoked node could revoke everybody.

A node with an empty disk that got no answer within 1 s still served clients; [that gap](isolated-empty-node.md) is closed. The costs are one more UDP socket
and up to eight handshakes in 30 s.

**Test.** `DirectoryTest`: `NodeCopiesTheRevocationsThatItHasLostOrMissed` and
`NodeWithUnreadableRevocationsServesNoOperatorUntilAnotherNodeAnswers`.
