# A shrunk segment was archived a second time

**Found by** an independent model testing the [order of expiry](size-retention-order.md).

**Symptom.** Moving the archived files to other storage overwrote complete segments, and lost 2,050 of 2,500 orders.

**Cause.** A segment was archived before its first entries expired, and its remainder later under the same name.

**Fix.** An empty file `archived-*` records the first, and the remainder is then deleted.

**Cost.** Two directory syncs for each such segment.

**Test.** `ExpiryOrderTest.ArchiveGetsEntriesThatExpireBeforeTheirSegment`.
