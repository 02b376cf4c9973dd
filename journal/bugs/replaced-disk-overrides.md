# A replaced disk forgot the marks and overrides

**Found** by an independent model testing the operator's tools. Without a shared file, an account moved between its override and its default gateway every 3 s.

**Cause.** Nodes copied only the revocations.

**Fix.** A node without a saved view also copies the marks and overrides that most answers have, once, before it serves an operator. A node with its disk does not,
because the majority would overrule a file that is deployed node by node. One that was down during a `move` therefore still needs the command again.

**Test.** `test_replaced_disk_gets_the_marks_and_overrides`.
