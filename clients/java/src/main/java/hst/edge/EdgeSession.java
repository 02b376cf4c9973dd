package hst.edge;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A byte stream in each direction between a terminal and its gateway, used like a {@link java.net.Socket}. Each
 * byte arrives once and in order, or {@link #awaitEnd()} tells which written bytes the gateway has. All methods
 * are thread-safe, and concurrent writes do not interleave.
 */
public final class EdgeSession implements Closeable {
  private final EdgeOptions options;
  private final SessionMonitor monitor;
  private final InputStream input = new SessionInput();
  private final OutputStream output = new SessionOutput();

  private EdgeSession(EdgeOptions options) {
    this.options = options;
    monitor = new SessionMonitor(new SessionProtocol(options));
  }

  /**
   * Logs on, and returns once the gateway has accepted the session.
   *
   * @throws SessionEndedException if the logon is refused, or no edge can be reached
   */
  public static EdgeSession connect(EdgeOptions options) throws IOException {
    EdgeSession session = new EdgeSession(options);
    DaemonThreads.createThread("hst-edge-session", new SessionDriver(options, session.monitor)).start();
    try {
      session.monitor.waitUntil(SessionProtocol::wasAccepted, SessionMonitor.NO_TIMEOUT);
    } catch (InterruptedIOException error) {
      session.monitor.updateState(protocol -> protocol.endSession(Messages.CODE_SHUTTING_DOWN, error.getMessage()));
      throw error;
    }
    if (!session.monitor.readState(SessionProtocol::wasAccepted)) {
      throw new SessionEndedException(session.awaitEnd());
    }
    return session;
  }

  /**
   * Returns the gateway's stream. It ends when the gateway finishes it. After any other end of the session, it
   * returns the bytes that had arrived, and then throws {@link SessionEndedException}.
   */
  public InputStream getInputStream() {
    return input;
  }

  /** Returns the terminal's stream. Writes leave without a flush. Closing it finishes only this direction. */
  public OutputStream getOutputStream() {
    return output;
  }

  /** Returns the number of written bytes that the gateway is known to have saved. */
  public long getSavedOffset() {
    return monitor.readState(protocol -> protocol.outgoing.getSavedOffset());
  }

  /** Waits for the end of the session. It completes once both streams are finished, and the input is read. */
  public SessionEnd awaitEnd() throws InterruptedIOException {
    monitor.waitUntil(protocol -> false, SessionMonitor.NO_TIMEOUT);
    return monitor.readState(SessionProtocol::getEnd);
  }

  /** Logs off without waiting for unsaved bytes, and returns which of them the gateway has. */
  public SessionEnd abort() throws InterruptedIOException {
    requestLogoff();
    if (!monitor.waitUntil(protocol -> false, options.retryTimeout.toNanos())) {
      monitor.updateState(protocol -> protocol.endSession(Messages.CODE_TIMEOUT, "no edge has answered CLOSE"));
    }
    return awaitEnd();
  }

  /**
   * Waits for at most the retry timeout until the gateway has saved all written bytes, and logs off.
   *
   * @throws SessionEndedException if the gateway may lack some of them
   * @throws InterruptedIOException if the thread is interrupted; the logoff continues in the background
   */
  @Override
  public void close() throws IOException {
    try {
      monitor.waitUntil(protocol -> protocol.outgoing.getUnsavedSize() == 0, options.retryTimeout.toNanos());
    } finally {
      requestLogoff();
    }
    SessionEnd end = abort();
    if (monitor.readState(protocol -> protocol.outgoing.getUnsavedSize() > 0)) {
      throw new SessionEndedException(end);
    }
  }

  private void requestLogoff() {
    monitor.updateState(protocol -> protocol.requestClose(Messages.CODE_SHUTTING_DOWN, "the terminal has logged off"));
  }

  private final class SessionInput extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return read(bytes) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] target, int index, int maxCount) throws IOException {
      Objects.checkFromIndexSize(index, maxCount, target.length);
      if (maxCount == 0) {
        return 0;
      }
      int count =
          monitor.updateStateWhen(
              protocol -> protocol.incoming.getUnreadSize() > 0 || protocol.incoming.isFinished(),
              protocol -> protocol.incoming.readBytes(target, index, maxCount));
      if (count > 0) {
        return count;
      }
      if (monitor.readState(protocol -> protocol.incoming.isFinished())) {
        return -1;
      }
      throw new SessionEndedException(awaitEnd());
    }

    @Override
    public int available() {
      return monitor.readState(protocol -> protocol.incoming.getUnreadSize());
    }
  }

  private final class SessionOutput extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] source, int index, int count) throws IOException {
      ByteBuffer bytes = ByteBuffer.wrap(source, index, count);
      IOException error =
          monitor.updateStateWhen(
              protocol -> !protocol.isClosing() && protocol.outgoing.getUnsavedSize() < options.bufferSize,
              protocol -> bufferBytes(protocol, bytes));
      if (error != null) {
        throw error;
      }
    }

    @Override
    public void close() {
      monitor.updateState(protocol -> protocol.outgoing.finishStream());
    }

    /** Returns the reason if the session takes no more bytes, and otherwise null. */
    private IOException bufferBytes(SessionProtocol protocol, ByteBuffer bytes) {
      if (protocol.getEnd() != null) {
        return new SessionEndedException(protocol.getEnd());
      }
      if (protocol.outgoing.isFinished()) {
        return new IOException("the output stream is closed");
      }
      if (bytes.hasRemaining()) {
        protocol.outgoing.writeBytes(bytes, Timestamp.readClocks());
      }
      return null;
    }
  }
}
