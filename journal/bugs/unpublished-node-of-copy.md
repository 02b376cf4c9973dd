# A restored node that was not yet published contacted the original

**Found** by an independent model testing the [earlier fix](restored-copy-beside-original.md). The original's terminals on that node failed.

**Cause.** The node appended its own entry to the saved list, which then passed the check for its own address.

**Fix.** It appends the entry after that check. Until etcd answers, it therefore uses the addresses of its cluster file.

**Test.** `MemberAddressFilterTest.NodeTakesNoAddressesFromASavedListThatLacksIt`.
