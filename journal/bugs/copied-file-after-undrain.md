# A copied directory file does not repair a missed drain after an undrain

**Found** by an independent model testing the operator's tools. Without a shared file, a node was drained, got a copy of the file, was undrained, and was down for the next drain. It served despite the next copy.

**Cause.** The node never read a file without the mark, so its saved `undrain` still overrules the file.

**Why it stays.** Each operator's file counts its own revisions. If a higher revision superseded the `undrain`, any unrelated command on another operator's file, which still has the first mark,
would drain the node again. A fix needs a revision for each entry in the file. Repeating the drain, or copying the file after every command, avoids the bug.

**Test.** `test_copied_file_repairs_a_missed_drain_after_an_undrain`, an expected failure.
