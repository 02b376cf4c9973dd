package hst.edge;

import java.io.InterruptedIOException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Shares a {@link SessionProtocol} between the application's threads and those of the connection. */
final class SessionMonitor {
  static final long NO_TIMEOUT = Long.MAX_VALUE;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final SessionProtocol protocol;

  SessionMonitor(SessionProtocol protocol) {
    this.protocol = protocol;
  }

  /** Runs {@code function} under the lock, and wakes no thread. */
  <T> T readState(Function<SessionProtocol, T> function) {
    lock.lock();
    try {
      return function.apply(protocol);
    } finally {
      lock.unlock();
    }
  }

  /** Runs {@code action} under the lock, and wakes the waiting threads. */
  void updateState(Consumer<SessionProtocol> action) {
    lock.lock();
    try {
      action.accept(protocol);
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether {@code condition} has held or the session has ended within {@code timeoutNanos}. */
  boolean waitUntil(Predicate<SessionProtocol> condition, long timeoutNanos) throws InterruptedIOException {
    lock.lock();
    try {
      long remainingNanos = timeoutNanos;
      while (protocol.getEnd() == null && !condition.test(protocol)) {
        if (remainingNanos <= 0) {
          return false;
        }
        remainingNanos = changed.awaitNanos(remainingNanos);
      }
      return true;
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the session");
    } finally {
      lock.unlock();
    }
  }

  /** Waits until {@code condition} holds or the session has ended, and runs {@code action} under the same lock. */
  <T> T updateStateWhen(Predicate<SessionProtocol> condition, Function<SessionProtocol, T> action)
      throws InterruptedIOException {
    lock.lock();
    try {
      waitUntil(condition, NO_TIMEOUT);
      changed.signalAll();
      return action.apply(protocol);
    } finally {
      lock.unlock();
    }
  }

  /** Waits for bytes to send. Returns null once {@code isCurrent} is false, or the session has ended. */
  byte[] takeOutput(Predicate<SessionProtocol> isCurrent) throws InterruptedException {
    lock.lock();
    try {
      while (protocol.getEnd() == null && isCurrent.test(protocol)) {
        long now = System.nanoTime();
        byte[] output = protocol.pollOutput(now);
        if (output.length > 0) {
          return output;
        }
        Long deadline = protocol.getAckDeadline();
        changed.awaitNanos(deadline == null ? NO_TIMEOUT : deadline - now);
      }
      return null;
    } finally {
      lock.unlock();
    }
  }
}
