# A final offset was unknown after five minutes, although the log had it

**Found by.** An independent model auditing the cluster's caveats.

**Symptom.** A client that was suspended for longer than `answer_retention` while its owner crashed never learned its final offset.

**Cause.** Only the table in memory answered, and its rows expire.

**Fix.** A member that has no row reads the log's entries, from the client's last position with nothing in doubt to the ownership's end, its fence or the seal. That is usually a few seconds of the log.
Keeping the rows in the tombstone was rejected, because every segment would repeat them.

**Cost.** Up to 128 MB/s of reads while such queries are pending. If retention has removed the entries, or the member never held them, *unknown* now comes after 10 s instead of at once.
Only the log's last members are asked. The offset stays unknown if drains have moved the entries away from all of them, or if a member of 2aa85e4 answers first.

**Test.** `ExpiredAnswerTest`. Six tests had taken *unknown* as the sign that a table has expired. They now check the table itself, or require the exact offset.
