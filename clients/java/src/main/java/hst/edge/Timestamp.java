package hst.edge;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The monotonic clock can stop while the machine sleeps, and the wall clock can step back, so an age uses both. */
record Timestamp(long monotonicNanos, long wallMillis) {
  static Timestamp readClocks() {
    return new Timestamp(System.nanoTime(), System.currentTimeMillis());
  }

  Duration measureSince(Timestamp start) {
    long wallNanos = TimeUnit.MILLISECONDS.toNanos(wallMillis - start.wallMillis);
    return Duration.ofNanos(Math.max(monotonicNanos - start.monotonicNanos, wallNanos));
  }
}
