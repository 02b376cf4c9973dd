# Blocked accounts did not show in the status

**Found by** a model reading the documented limits.

**Symptom and cause.** Logons or accounts waited, and the status had no field for the reason.

**Fix.** `hst ctl status` names the nodes that the first start waits for, the accounts and partitions of a log that may lack entries, and the accounts for which sessions have waited over 10 s. Neither block can end by itself safely.

**The first start with a node down.** The running nodes cannot tell a new cluster from one in which the missing node and an erased disk held the only copies of the registry. That is one lost disk, within P6, and a second registry would give accounts two owners.
The model in [accounts.md](../accounts.md) fails with any rule short of unanimity. Only the operator knows that the node is new, and says so by removing it from the directory, which releases the logons.

**Two lost disks.** The remaining copy may lack acknowledged orders, so its state may be wrong. It may also lack the account's move to another log, so a release could create a second owner, and a partition may lack names, so it could create an account twice.
No node can rule out the first. `hst ctl recover` does not release them either: its assertion is about missing members, and it never gives a wrong answer. A command that accepts an older state would first need
a survey of all nodes for later rows and for names, in two rounds like the bootstrap. It is not built.

**Test.** `AccountBlockerTest`.
