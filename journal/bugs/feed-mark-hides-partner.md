# A drain mark on a dead node ended the wait of an erased disk

**Found by** an independent model reviewing [the fix for earlier groups](feed-earlier-groups.md).

**Symptom.** Among 20 nodes, a log's owner lost its disk while its other holder was down. A failed drain left a mark on that holder, and `hst log` exited with status 0 without the log.

**Cause.** The consumer checked the history exchange only among the present partners, and the mark removed the holder from the owner's candidates.

**Fix.** For a node without a finished drain, it also checks the partners that it would have without any mark.

**Cost.** None up to 17 nodes. Beyond that, a node that is down gives status 1 if such a partner has got its disk while marks separated the two.

**Open.** Growth can separate the two in the same way. That was not run.

**Test.** `CompletenessTest.DrainMarkOnADeadNodeDoesNotEndTheWaitOfAnErasedDisk`.
