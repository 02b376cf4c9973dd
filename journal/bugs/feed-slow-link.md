# The feed collapsed on a slow link

**Found by.** An independent model testing the feed.

**Symptom.** At 10 Mbit/s, the link carried 35 MB for 1.5 MB of records, and the run timed out.

**Cause.** A read was repeated every 100 ms, and each repetition queued another reply of 256 KiB.

**Fix.** No read is repeated while its node's reply is arriving. The timeout is twice the last delay and doubles with each retry, from 100 ms to 4 s. Cost: after a slow reply, a dead holder is replaced later.

**Test.** `SlowLinkTest.RetriesDoNotMultiplyTheTraffic`.
