# A start with one copy discarded orders and accounts

**Found by** independent models testing accounts, storage, the feed and the operator's tools.

**Symptom.** After a crash of all nodes, one start with `replica_count = 1` lost the last acknowledged orders. With an application that has accounts, that start was refused, and still reset every account.

**Cause.** The first batch without replication releases all open generations. That drops the entries beyond the commit mark, which is written lazily, and the account rows and tombstones.

**Fix.** `PhysicalLog` refuses to open a directory with open generations without replication, before it changes a file. Moving only the application's check would have left the lost orders. The catalog still reads directories in which an earlier release made that change.

**Cost.** Lowering `replica_count` to 1 needs empty log directories.

**Test.** `StartValidationTest.OneCopyStartKeepsEntriesBeyondTheCommitMark`.

**Related cases.** A rollback cannot reset accounts: the releases without them read log formats up to 2, and refuse the format 3 of every node that has had accounts. A directory that lists only new nodes
with empty disks still starts with new accounts. Those nodes have exactly the files and peers of a new cluster, so no check can tell the two apart.
