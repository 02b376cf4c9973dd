# Endless elections in a log that a forced recovery has sealed

**Symptom.** `hst_sim --suite replication --seed 169` ended with `repair: incomplete`. A node that was presumed lost returned, and two sealed logs then had 7,843 elections, up to term 939,487. The returned node stayed too slow to be a member of any other log.

**Cause.** A voter whose copy is not intact campaigns in order to renew it, until a leader's APPEND shows that this is impossible. A new term discards that knowledge. So each voter campaigned again right after its vote, before the winner's APPEND arrived.

**Fix.** After a change of the term, a renewal waits one tick for each slot up to its own. The seed then has 7 elections. It has no scripted test.
