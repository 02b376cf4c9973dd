# The wide drain's test failed in its setup

**Symptom.** `scale_test` failed two of five runs with about 10 of 32 cores in other use, at a p99 handoff duration of 2.3 and 6.0 s (17 cores in other use) against 2 s. The other three had 1.4 to 1.7 s. The drain's own p99 was 0.6 to 1.2 s.

**Cause.** The scenario gathered its terminals on one gateway. Each source starts its first move at once, so about 400 links opened together. They kept that gateway's loop busy for a second, half of it in verifying the peers' certificates.

**Tried.** Verifying on the handshake workers, with 64 or more handshakes pending, gave 1.4 and 1.7 s: no gain. It was not kept. The workers drop the packets that follow a last flight, which may explain that.

**Change.** The terminals gather in six waves of 100 sources. The drain, its load and all limits are the same. The p99 is then 0.4 s. 2217f52b still fails, at 3.8 s.

**Open.** A gateway accepts about 400 new links per second, and no test bounds that any more.
