# A slow node let another's drain mark expire

**Found** by reading the [order of etcd's changes](etcd-change-order.md), and confirmed by the test. With one of two drained nodes paused and a long `--reply-timeout`, the other served again after 10 s.

**Cause.** `hst ctl drain` saves the marks after every node's first reply, and a node drops a change that etcd lacks after 10 s.

**Fix.** The command repeats the marks every 3.3 s until it has saved them. Saving them earlier would start drains without their pace and targets.

**Test.** `test_drain_keeps_its_marks_while_another_node_delays_their_save`.
