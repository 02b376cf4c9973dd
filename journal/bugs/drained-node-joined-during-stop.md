# A drained node rejoined the groups while the cluster stopped

**Found by** an independent model testing the operator's procedures.

**Symptom.** Of four nodes, one was drained. All were stopped, with status 0, and started without that one. No account answered until `hst ctl recover`.

**Cause.** The owners replaced the first node that stopped by the drained one, because the other two remained a majority. After a restart of those two, a quorum needs every voter.

**Fix.** A removable node gets no vote in a group that has a stopped permanent member. It still replaces a member that has crashed.

**Cost.** While a node is stopped and only a drained one could replace it, its groups tolerate no further fault, as after the removal.

**Open.** A drained node that is a voter when the whole cluster stops is needed after the start: in a cluster of three, or if it has replaced a crashed member.
Starting it again releases the logs, and so does `hst ctl recover`. Taking its vote at the drain would let one crash stop all commits, and ignoring a voter that has left the directory would be a forced recovery without the operator's assertion.

The drained node also regains the vote in its own log while a member that is shutting down still reports only a drain, as an independent model found. That log then stays under-replicated after the removal; accounts and the feed work.
Keeping the group unchanged during every drain of a member was not tried, because it would also keep failed members.

**Tests.** `DrainedQuorumTest.DrainedNodeJoinsNoGroupWhileTheClusterStops`, `ExpectedFailureTest.DrainedVoterCanBeRemovedWhileTheClusterIsStopped` and `DrainedOwnerRegainsNoVoteWhileAMemberShutsDown`.
