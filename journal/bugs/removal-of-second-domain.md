# Removing the last node of a second machine failed every connection

**Found by.** An independent model testing the operator's tools.

**Problem.** The drain succeeded. After the node's stop, no log had a quorum.

**Cause.** Every quorum spans two failure domains, so the drained node stayed a voter, and no CLOSE could commit without it.

**Fix.** `hst ctl drain` refuses, before it changes anything, unless it has `--keep-logs`. Its message names the safe way: give all nodes one `failure_domain` first. Letting one domain commit alone after a drain mark was rejected, because a drain for maintenance would then weaken durability.

**Cost.** A drain of one of two machines needs `--keep-logs`.

**Test.** The regression case `test_second_domain_is_removed_only_after_a_merge`.
