# Members kept idle sessions' saved replies

**Found by** an independent model testing replication and retention.

**Symptom.** Resumable terminals that had read 15 MiB each and then stayed idle kept those bytes in each member's memory, outside `max_buffered_bytes`, and in every snapshot of the log.

**Cause.** Only an output record tells the members what the client has saved, and an idle connection wrote none.

**Fix.** When the client has saved all output, and the members hold at least 64 KiB of it, the owner appends an empty output record and an unchanged state.

**Cost.** Two small records after each such burst. The format is unchanged.

**Test.** `test_snapshot_omits_output_that_idle_sessions_have_saved`.
