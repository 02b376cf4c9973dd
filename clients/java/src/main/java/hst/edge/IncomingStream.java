package hst.edge;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The received bytes that the application has not read. Only read bytes are acknowledged. */
final class IncomingStream {
  private final ByteQueue unreadBytes = new ByteQueue();
  private final int window;
  // The offset of the connection's next DATA. A new connection repeats the bytes that are still unread.
  private long connectionOffset;
  private long acknowledgedOffset;
  private boolean isFinished;

  IncomingStream(int window) {
    this.window = window;
  }

  int getUnreadSize() {
    return unreadBytes.getSize();
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns the offset from which a new connection must send. */
  long startConnection() {
    connectionOffset = unreadBytes.getBeginOffset();
    return acknowledgeReadBytes();
  }

  void handleData(ByteBuffer body) throws ProtocolException {
    long repeatedSize = unreadBytes.getEndOffset() - connectionOffset;
    connectionOffset += body.remaining();
    if (connectionOffset - acknowledgedOffset > window) {
      throw new ProtocolException("DATA up to offset=" + connectionOffset + " exceeds the receive window");
    }
    if (repeatedSize < body.remaining()) {
      unreadBytes.appendBytes(body.position(body.position() + (int) repeatedSize));
    }
  }

  void handleFinish() {
    isFinished = true;
  }

  int readBytes(byte[] target, int index, int maxCount) {
    int count = Math.min(maxCount, unreadBytes.getSize());
    unreadBytes.viewBytes(unreadBytes.getBeginOffset(), count).get(target, index, count);
    unreadBytes.releaseBefore(unreadBytes.getBeginOffset() + count);
    return count;
  }

  boolean hasPendingAck() {
    return getAcknowledgeableOffset() > acknowledgedOffset;
  }

  boolean isAckUrgent() {
    return getAcknowledgeableOffset() - acknowledgedOffset >= (isFinished ? 1 : window / 4);
  }

  long acknowledgeReadBytes() {
    acknowledgedOffset = getAcknowledgeableOffset();
    return acknowledgedOffset;
  }

  private long getAcknowledgeableOffset() {
    return Math.min(unreadBytes.getBeginOffset(), connectionOffset);
  }
}
