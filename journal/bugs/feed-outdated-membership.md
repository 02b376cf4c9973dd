# Nodes that only etcd listed were omitted

**Found by.** An independent model testing the feed.

**Symptom.** While etcd was down, a consumer with an older cluster file exited with status 0 without the added gateways' orders.

**Cause.** It took the file's members for the whole cluster.

**Fix.** Each node reports its members, and the view is incomplete while one is unknown to the consumer. That also covers an outdated file without etcd. Nodes of earlier releases report none.

**Test.** `CompletenessTest.RequiresEveryMemberThatANodeLists`.
