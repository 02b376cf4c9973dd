# The feed omitted the logs of an earlier group in a cluster of more than 17 nodes

**Found by.** A rerun of the script of an independent model testing the feed. It failed in one of five runs.

**Symptom.** A cluster of three had grown, and its first three nodes were drained with `--keep-logs` and stopped. `hst log` exited with status 0 and none of 600 acknowledged bytes.

**Cause.** The consumer asked whether the unreachable nodes could form a quorum with their *present* 16 candidates. A stored log has the members that its owner had when it wrote it.
Beyond 17 nodes, a drain mark removes a node from the others' candidates, and growth separates nodes that were neighbors. No race is involved: the script adds nodes until no current group consists of the first three,
and that number depends on its random addresses. The failing run's size was not recorded, but its setup took about 13 s longer than that of the others.

**Fix.** Unreachable nodes without a finished drain are required whenever they include a quorum that spans failure domains, whatever their candidates are.
The candidates still decide what only concerns the present: which drained nodes a new log can have, and which partners must have exchanged their histories.

**Rejected.** Requiring only `replica_count` such nodes would keep two distant nodes complete. But a log that two nodes wrote while the others were down has only those two holders, and drain marks on both make them distant.

**Cost.** None up to 17 nodes. In a larger cluster, any two unreachable nodes of different failure domains now give status 1 and delay a scan, until one returns or is removed. Among 640 nodes, only 5% of the pairs did.

**Test.** `CompletenessTest.RequiresTheNodesThatCouldHaveFormedAnEarlierGroup`. It replaces the case that expected a complete feed without two distant nodes of 640.
