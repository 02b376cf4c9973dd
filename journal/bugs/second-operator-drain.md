# A second operator's drain left no majority

**Found** by an independent model testing access control and the directory. The drain succeeded, and stopping the drained nodes blocked all orders.

**Cause.** The check read only the operator's own directory file.

**Fix.** Without etcd, `drain` first takes the marks that most nodes have. An unreachable node delays its start by the reply timeout. [Simultaneous drains](simultaneous-drains.md) need a second check.

**Test.** `test_drain_counts_the_marks_of_another_operator`.
