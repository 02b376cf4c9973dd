# The removal of one of two holders hides the other's log

**Found by** an independent model reviewing [the fix for earlier groups](feed-earlier-groups.md).

**Symptom.** Two of five nodes saved orders alone and stopped. The other three started, and one of the two, whose disk was lost, was removed. `hst log` exited with status 0 and none of the orders, which appeared once the other holder returned.

**Cause.** The consumer counts only present members towards a quorum, and the other nodes had confirmed the remaining holder's history before that log began.

**Open.** A disk could discard its confirmations when a partner is removed, as after [a change of the settings](feed-changed-settings.md). That was not tried: every removal would repeat the exchange, and give status 1 while another node is down. Until then, remove a dead node only while all others run.

**Test.** `HistoryExchangeExpectedFailureTest.ConfirmationOfASilentNodeEndsWithTheRemovalOfAnother`.
