# What one copy cannot know

A model reviewed four open cases with `replica_count = 1`. In each, two histories that need different answers leave the same evidence.

| Case | The other history | Answer |
|---|---|---|
| A block-level snapshot is restored. An order was committed after it, but its acknowledgement was lost | The machine lost power at the time of the snapshot, and the order never arrived | The snapshot's offset, which is too low. Disk and client hold the same bytes in both. If the client has any acknowledgement from after the snapshot, it reports unknown |
| `chmod` on a crashed log | `cp -p` of an older copy over the same files, and then `chmod` | Unknown. Both leave the same inode, mode and modification time, and a later change time. Recording the mode would turn the second into a wrong offset |
| A node is removed while a current consumer is stopped | The node was undrained, saved an order, and was then removed | Blocked until a skip. No other node holds any part of that log. A running consumer gets the node's last message instead |
| Another cluster's directory, last written by e07677a or earlier | The node's own directory at an upgrade | Adopted with a warning. No stored byte depends on the cluster, and a refusal would stop every such upgrade. One start of 2aa85e4 or later marks the directory |

Each needs a second machine's evidence, which is what a higher `replica_count` provides. `tests/regression/one_copy_cases.py` has expected failures for the last three, and `CrashTest.FinalOffsetIsUnknownIfTheDiskLacksAcknowledgedBytes` covers the first with an acknowledgement. `ExpectedFailureTest.DiskImageBeforeAnUnacknowledgedCommitGivesNoLowOffset` shows it without one.
`DiskFaultTest.BlockLevelRestoreWithoutAClientPositionGivesNoLowOffset` is its expected failure without one.
