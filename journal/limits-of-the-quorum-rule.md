# Waits and memory that the quorum rule requires

A model reviewing the known issues asked whether each of these can be removed without risking a wrong answer.

## One member is missing and another has restarted

This covers a power loss after which one machine stays down, and a member that is silent for 30 s while another restarts. Final offsets stay pending, and clients give up after `final_offset_timeout`.

Take the owner O and the members A and B, of which A is missing. In one run, O has restarted with its own disk, and no order followed its last entry. In another, O and A have committed a further order while B lagged, and O has returned with
a snapshot from before it. O and B have the same disks, memory and messages in both runs, but the final offsets differ. The client cannot tell either, if the acknowledgement was lost. In the second run A may only be paused,
which is within P6, so any answer would be wrong in one run. [Disk reports](bugs/two-old-disks.md) can prove that a disk is old, but never that it is current.

Committing on all three members would decide it, but then one slow or dead member would stop every commit. What remains is A's return or the operator's assertion in `hst ctl recover`.
`FenceTest.OwnerWithAnOldOrEmptyDiskAnswersExactly` is the second run, and the expected failure `test_final_offset_after_power_loss_with_one_node_down` the first.

## Both other nodes stop while an owner is paused

In a cluster of three they seal its log at once, and its connections fail with exact final offsets. They cannot tell the pause from a crash. If they left without a seal and the owner were dead, its log would have no quorum
until the owner's disk returned or was replaced. If they waited for `liveness_timeout`, every stop of a cluster with a dead gateway would take that long, and the woken owner could still not commit before one of them had returned.
The first was rejected because it trades an exact offset for availability. The second was not built. `ExpectedFailureTest.PausedOwnerSurvivesTheStopOfBothOtherNodes` shows the case.

## Tombstones

Each node keeps about 300 bytes, in memory and in each segment, for every log that it has held. With three copies, one restart of every node adds about 1 KB to each.

| Evidence for removing one | Why it is not enough |
|---|---|
| Every holder has confirmed its own tombstone | A backup from before the confirmation can return. The others would then vote in the ended generation like empty disks, which on two machines [revives it](tombstones.md) |
| Retention has removed the log's entries | The backup has them, with the accounts' old state |
| The owner has started a later log | Incarnations are random, so nothing orders an unknown log before a known one. An older log may also still be open |

P6 sets no limit on a backup's age, so some summary of every ended log must stay. A constant one needs numbered incarnations that survive an empty disk, and so an agreement at each start, and a new format. It was not built.
`ExpectedFailureTest.TombstoneIsRemovedSomeTimeAfterEveryHolderHasIt` shows the growth.
