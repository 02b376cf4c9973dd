# A cursor forgot its account filter

**Found by.** An independent model testing the operator's tools.

**Symptom.** A run without `--account` continued from a filtered cursor, and exited with status 0 without 5 of 6 orders.

**Cause.** A filtered consumer passes the other accounts' records, and the cursor did not say so.

**Fix.** The cursor stores its share and a hash of its account, and a wider selection is rejected. Earlier releases reject such a cursor, and their own count as unfiltered.

**Test.** `FeedSkipTest.CursorAcceptsOnlyTheSameOrANarrowerSelection`.
