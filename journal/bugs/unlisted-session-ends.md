# Ends of unlisted connections displaced final offsets

**Found by** an independent model testing the account and session fixes.

**Symptom.** After `end_session()` for 400 unknown IDs, the account's only earlier session was no longer listed.

**Cause.** The new entries without an offset counted among the 256 final ones.

**Fix.** They have a count of their own.

**Test.** `AccountSessionListTest.EndsOfUnlistedConnectionsDisplaceNoFinalOffset`.
