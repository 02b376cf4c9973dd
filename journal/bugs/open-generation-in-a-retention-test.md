# A retention test assumed that no open generation lay in the first segments

**Found by** a model that repeated the real-process tests.

**Symptom.** `test_start_frees_space_without_room_for_full_segments` failed in 5 of 40 runs on a busy machine: the start kept the third segment.

**Cause.** The test was wrong. It restarted each node while gateway-0 was writing its third segment, so that segment could hold a generation that was still open at the final kill. A start must keep such a segment, and it marked this one as overdue.

**Fix.** The client sends 2 MiB instead of 1 MiB, so the restarts follow the first three segments. The assertion is unchanged, and 150 of 150 runs passed.
