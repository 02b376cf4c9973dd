package hst.edge;

import hst.edge.SessionProtocol.GoAway;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The thread of a session. It connects to the edges in turn until the session has ended. */
final class SessionDriver implements Runnable {
  // A first logon fails after this many failed connections to each edge. A GO_AWAY does not count.
  private static final int LOGON_ROUND_COUNT = 3;
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 2_000;

  private final EdgeOptions options;
  private final SessionMonitor monitor;
  private int edgeIndex;
  private int attemptCount;
  private int failureCount;
  private long retryDeadline;

  SessionDriver(EdgeOptions options, SessionMonitor monitor) {
    this.options = options;
    this.monitor = monitor;
    edgeIndex = ThreadLocalRandom.current().nextInt(options.edges.size());
    retryDeadline = System.nanoTime() + options.retryTimeout.toNanos();
  }

  @Override
  public void run() {
    try {
      while (monitor.readState(SessionProtocol::getEnd) == null) {
        edgeIndex = (edgeIndex + 1) % options.edges.size();
        InetSocketAddress edge = options.edges.get(edgeIndex);
        try (EdgeConnection connection = new EdgeConnection(options, monitor)) {
          connection.sendLogon(edge, readLogonToken());
          runConnection(connection);
        } catch (IOException error) {
          ++failureCount;
          scheduleRetry(edge, new GoAway(Messages.CODE_TIMEOUT, 0, error.toString()));
        }
        GoAway goAway = monitor.readState(SessionProtocol::takeGoAway);
        if (goAway != null) {
          scheduleRetry(edge, goAway);
        }
      }
    } catch (InterruptedIOException | RuntimeException error) {
      monitor.updateState(protocol -> protocol.endSession(Messages.CODE_UNSPECIFIED, error.toString()));
    } finally {
      monitor.updateState(protocol -> protocol.endSession(Messages.CODE_UNSPECIFIED, "the thread has failed"));
    }
  }

  /** An exception of the token's source counts as a failed connection, so the session retries. */
  private byte[] readLogonToken() throws IOException {
    byte[] token;
    try {
      token = options.logonToken.get().strip().getBytes(StandardCharsets.UTF_8);
    } catch (RuntimeException error) {
      throw new IOException("logonToken has failed: " + error, error);
    }
    if (token.length > Messages.MAX_LOGON_TOKEN_SIZE) {
      throw new IllegalArgumentException(
          "the logon token has " + token.length + " bytes, more than " + Messages.MAX_LOGON_TOKEN_SIZE);
    }
    return token;
  }

  private void runConnection(EdgeConnection connection) throws IOException {
    while (monitor.readState(SessionProtocol::isConnected)) {
      if (!monitor.readState(SessionProtocol::isOpen) && System.nanoTime() - retryDeadline >= 0) {
        throw new IOException("the edge has not answered LOGON");
      }
      connection.receiveMessages();
      ResumeRequest request = monitor.readState(protocol -> protocol.takeResumeRequest(Timestamp.readClocks()));
      if (request != null) {
        DaemonThreads.createThread("hst-edge-resume-handler", () -> decideResume(request)).start();
      }
    }
  }

  /** An exception of the handler declines the resume, and then reaches the uncaught exception handler. */
  private void decideResume(ResumeRequest request) {
    try {
      boolean shouldResume = options.resumeHandler.test(request);
      monitor.updateState(protocol -> protocol.decideResume(request, shouldResume));
    } finally {
      monitor.updateState(protocol -> protocol.decideResume(request, false));
    }
  }

  /** Waits until the next attempt is due, or ends the session. */
  private void scheduleRetry(InetSocketAddress edge, GoAway cause) throws InterruptedIOException {
    String reason = "%s:%d: %s".formatted(edge.getHostString(), edge.getPort(), cause.text());
    if (monitor.updateStateWhen(protocol -> true, protocol -> protocol.handleDisconnect(reason))) {
      attemptCount = 0;
      retryDeadline = System.nanoTime() + options.retryTimeout.toNanos();
    }
    int roundCount = Math.min(attemptCount++ / options.edges.size(), 10);
    long backoffMillis = Math.min(MIN_BACKOFF_MILLIS << roundCount, MAX_BACKOFF_MILLIS);
    long delayNanos =
        TimeUnit.MILLISECONDS.toNanos(cause.retryDelayMillis() + ThreadLocalRandom.current().nextLong(backoffMillis));
    boolean isUnreachable =
        !monitor.readState(SessionProtocol::wasAccepted) && failureCount >= LOGON_ROUND_COUNT * options.edges.size();
    if (isUnreachable || System.nanoTime() + delayNanos - retryDeadline >= 0) {
      monitor.updateState(protocol -> protocol.endSession(cause.code(), reason));
    }
    monitor.waitUntil(protocol -> false, delayNanos);
  }
}
