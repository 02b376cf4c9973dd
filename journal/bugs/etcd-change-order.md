# Late etcd events undid commands

**Found** by independent models testing access control and the operator's tools. With a watch delayed by 1 s, a confirmed `unrevoke` was
undone for good, and an unrelated `move` cancelled a drain. A drain after `drain --keep-logs` succeeded without copying if another command
ran, and removing the nodes then left about 500 of 40,000 orders. Changes made during an etcd outage never reverted.

**Cause.** A node dropped all changes that it had from operators whenever etcd's state differed from the last one, even if that state was
older, and never otherwise.

**Fix.** A request carries the revision at which etcd saved it, and overrules the watch until that has reached the revision. A change that
etcd has not saved lasts 10 s, and then until a new read of etcd equals the watched state. A drain first removes the keep-logs marks from
the store, so no expiry can bring one back. `locate` and `clear-override --all` fail if they cannot read etcd, instead of answering from an
empty directory.

The cost: one read of etcd by each node after an unsaved change, and no `locate` during an outage. Earlier releases ignore the new field.

**Test.** `EtcdStoreTest`: `LateWatchEventsUndoNoRequest`, `LateRequestUndoesNoNewerChange` and `ChangesOfAnOutageRevertWhenEtcdIsBack`.
`DirectoryTest.CommandsThatReadTheDirectoryFailWhileEtcdIsDown`.
