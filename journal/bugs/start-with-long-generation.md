# A start freed too little for a long open generation

**Found by** an independent model testing [the start on a full disk](start-on-full-disk.md).

**Symptom.** With lower retention, each node freed about 4.5 MiB, and then failed its disk again. Later starts freed nothing, and the cluster had no quorum.

**Cause.** A generation of 6 MiB began in the first segment, so retention waited for its rewrite. The start had counted only the blocking segments that it passed, not the generation's later entries.

**Fix.** The free space that a start requires, and frees, includes all entries of the open generations.

**Cost.** On a nearly full disk, that much more of the due segments goes without the other holders' consent.

**Test.** `FullDiskStartTest.FreesTheSpaceForTheRewriteOfAWholeOpenGeneration`.
