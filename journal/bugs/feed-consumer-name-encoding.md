# A consumer's name made `/metrics` invalid

**Found by.** Independent models testing access control and the feed.

**Symptom.** After one run with a long Japanese cursor file name, no node's page was valid UTF-8.

**Cause.** `hst log` cut the name within a character, and the nodes wrote it as a label.

**Fix.** `hst log` drops the partial character, and the metrics writer removes invalid bytes from every label.

**Test.** `FeedOutputTest.MetricsKeepAStoppedConsumerWithAValidNameAcrossARestart`.
