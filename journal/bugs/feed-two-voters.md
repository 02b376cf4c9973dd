# The feed omitted a log of two voters with four or five copies

**Found by** an independent model testing the core.

**Symptom.** One machine had four nodes and another had one. One node of each saved orders alone and stopped, and the other three started. `hst log` exited with status 0 and none of 600 acknowledged bytes.

**Cause.** The consumer took a majority of `replica_count` as the smallest quorum. Member selection removes the surplus votes of a failure domain, so that group had two voters.

**Fix.** The consumer derives the smallest quorum from the group that has the most members in the largest domain.

**Cost.** With four or five copies and a domain of at least `replica_count` - 1 nodes, two unreachable nodes of different domains give status 1, as with three copies.

**Test.** `CompletenessTest.RequiresTheNodesThatCouldHaveBeenTheOnlyVoters`.
