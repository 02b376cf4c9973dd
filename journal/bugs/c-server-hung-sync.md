# A hung sync silenced a C server

**Found by** a model that read docs/c-api.md.

**Symptom.** By default `hst_run_once()` blocked in its wait for `fdatasync`, so every connection timed out and no vote was answered.

**Cause.** The wait did not run the event loop.

**Fix.** It does. Readable and writable events wait for the next call, because their callbacks would keep adding records. The call still returns only when the consumed bytes are durable, on which programs may rely.

**Cost.** Not measured.

**Test.** `CApiTest.AServerThatWaitsForAHungSyncAnswersAndDefersItsInput`.
