# Two simultaneous drains both succeeded without a majority

**Found** by reading the [fix for a second operator](second-operator-drain.md). Of five members, one command drained one and another two, both with status 0.

**Cause.** Each command read the marks before the other had set its own.

**Fix.** A drain reads the marks again at its end, after the nodes or etcd have confirmed its own, and repeats the check. At least one of two commands sees both sets, and fails.
It keeps its marks: drained nodes still vote, so nothing is harmed until the operator stops them. Setting the marks before the first check would have started the drains.

**Cost.** One more request to each node or to etcd. An unreachable node delays the end by the reply timeout.

**Test.** `test_simultaneous_drains_do_not_both_remove_a_majority`, and the same with etcd.
