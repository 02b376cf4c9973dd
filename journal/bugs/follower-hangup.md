# SIGHUP killed `hst log --follow`

**Found by** an independent model testing the operator's procedures.

**Symptom.** The command ended without saving its cursor, so the next run could repeat records.

**Cause.** It handled only SIGINT and SIGTERM.

**Fix.** It shares the termination signals of `hst connect`, which include SIGHUP unless that is ignored. No cost.

**Test.** `test_sighup_ends_a_follower_after_it_has_saved_its_cursor`.
