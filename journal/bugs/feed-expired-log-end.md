# A current cursor blocked after its whole log had expired

**Found by** a model reviewing the feed.

**Symptom.** A consumer had read every record and stopped. Once the log's seal had expired, it needed `--skip-missing`.

**Cause.** Only a later entry's position could prove that an expired range had no records.

**Fix.** Each member stores the position of a seal without a loss, and reports it once entries have expired. A cursor at that position has read everything.

**Cost.** About 25 bytes in each checkpoint for each ended log, by calculation. Logs that the previous release sealed have no such position.

**Tests.** `ExpiredEndTest` and `HistoryExchangeTest.MembersKeepThePositionOfASeal`.
