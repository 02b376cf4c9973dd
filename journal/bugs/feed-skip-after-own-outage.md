# After its own outage, a skipping consumer dropped records of running nodes

**Found by** an independent model testing the clients.

**Symptom.** `hst log --follow --skip-missing` lost 32 to 50% of the bytes after a network cut of 5 s.

**Cause.** When the first node answered, the others still counted as unreachable, so links into their logs were skipped.

**Fix.** The first reply after the silence of all nodes gives each its timeout again, as at a start. Nothing is skipped until each has sent an inventory or has timed out.

**Cost.** Skips resume up to 2 s later.

**Test.** `FeedSkipTest.FirstReplyAfterTheConsumersOwnOutageSkipsNothing`.
