# Members kept completed sessions' replies

**Found by** an independent model checking clients' histories, and an independent model testing the transport.

**Symptom.** 24 resumable sessions with 8 MiB of replies each left every member about 300 MiB larger.

**Cause.** Only an output record tells the members what the client has saved, and none followed the last write.

**Fix.** A completed connection appends an empty one.

**Cost.** Two small records for each resumable connection. The format is unchanged.

**Test.** `test_members_release_output_of_completed_sessions`.
