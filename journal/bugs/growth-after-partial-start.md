# A cluster that first started without one node could not grow beyond nine

**Found** by an independent model testing access control and the directory. The added nodes stayed at `revocations_unknown`.

**Cause.** The first nodes served with a list that was not complete. The added nodes asked only samples, and accepted only a complete list.

**Fix.** A reply says whether its node serves with the list. A waiting node that meets such an incomplete list asks all members, and then applies the rule for a new cluster.

**Test.** `test_cluster_grows_after_a_first_start_without_one_node`.
