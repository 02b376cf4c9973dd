# A drain succeeded although the logs still needed the drained nodes

**Found by.** An independent model testing the operator's tools.

**Symptom.** With five copies on five nodes, three were drained, stopped and removed, and no log had a quorum. On two machines with three nodes and one, a drained node that was powered off left its own log without one.

**Cause.** A member that no node can replace stays a voter, and no check counted the drained nodes together. An owner gave up its vote only for a group with `replica_count` voters, which those two machines never have.

**Fix.** `hst ctl drain` refuses, before it changes anything, if the remaining nodes would be no majority of a group. An owner gives up its vote if the group keeps as many voters as it has with it.

**Cost.** Such a cluster shrinks in several steps.

**Test.** The regression case `test_drain_of_half_of_every_group_is_refused`, and `ReconfigurationTest.DrainedOwnerOnOneOfTwoMachinesIsNotNeededForItsLog`.
