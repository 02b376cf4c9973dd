# A failed save of the cursor left a gap or a repetition in the archive

**Found by** an independent model testing the connectors.

**Symptom.** After a failed sync of stdout, `hst log` saved its cursor behind the lost records. After a full disk, the next run repeated records.

**Cause.** The error path saved the cursor again, and Linux reports a writeback error only once. On a full disk the output fitted and the cursor did not.

**Fix.** The first failure is final, and truncates a regular output file to the saved cursor. A file that another writer has extended is left as it is.

**Test.** `test_archive_has_no_gap_after_failed_sync` and `test_archive_repeats_nothing_after_full_disk` in `tests/regression`.
