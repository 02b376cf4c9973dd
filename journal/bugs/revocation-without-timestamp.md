# A node's `unrevoke` hid a later revocation that had no timestamp

**Found** by an independent model testing the fixes to access control. An upgraded node received an `unrevoke`, and was down when the nodes of 2aa85e4 received the next `revoke`. It never copied the entry, and the account traded.
Another found that two nodes with an old file spread a lifted entry to all.

**Cause.** A missing timestamp compared as the earliest. An entry from an edited file also kept the timestamp of the `unrevoke` before it.

**Fix.** One rule in `RevocationVotes::select_missed_commands`: a listed entry without a timestamp may be of any age, so no `unrevoke` is known to follow it. An entry from a file has no timestamp.

**Cost.** A majority that has such an entry and has missed its `unrevoke` spreads it again.

**Test.** `RevocationVotesTest`, with a table and every combination of up to five nodes, and `LocalChangesTest.RevocationFromAFileDoesNotKeepTheTimestampOfAnUnrevoke`.
