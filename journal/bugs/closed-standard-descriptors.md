# With stdout closed, the feed went into a lock file

**Found by** an independent model testing the connectors.

**Symptom.** `hst log --cursor-file FILE >&-` wrote its records to FILE.lock, advanced the cursor and exited with status 0.

**Cause.** The first file that a command opened became descriptor 1.

**Fix.** Every program first fills descriptors 0 to 2 with `/dev/null`, opened in the other direction, so that each use fails. No cost.

**Test.** `test_closed_stdout_keeps_feed_cursor` in `tests/regression`.
