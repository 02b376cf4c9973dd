# The removal of one of two holders hides the other's log

**Found by** an independent model reviewing [the fix for earlier groups](feed-earlier-groups.md).

**Symptom.** Two of five nodes saved orders alone and stopped. The other three started, and one of the two, whose disk was lost, was removed. `hst log` exited with status 0 and none of the orders, which appeared once the other holder returned.

**Cause.** The consumer counts only present members towards a quorum, and the other nodes had confirmed the remaining holder's history before that log began.

**Fix.** A disk discards its confirmations when a partner is removed, as after [a change of the settings](feed-changed-settings.md), and asks again.

**Cost.** Every removal repeats the exchange. A node that is down during another's removal, even a drained one, gives status 1 until it returns or is removed too.

**Test.** `HistoryExchangeTest.ConfirmationOfASilentNodeEndsWithTheRemovalOfAnother`.
