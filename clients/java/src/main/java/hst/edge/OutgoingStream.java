package hst.edge;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;

/** The written bytes that the gateway has not saved. */
final class OutgoingStream {
  private record WriteTime(long endOffset, Timestamp time) {}

  private final ByteQueue unsavedBytes = new ByteQueue();
  private final ArrayDeque<WriteTime> writeTimes = new ArrayDeque<>();
  private long sentOffset;
  private long window;
  private boolean isFinished;
  private boolean isFinishSent;
  private boolean wasFinishEverSent;

  long getSavedOffset() {
    return unsavedBytes.getBeginOffset();
  }

  long getSentOffset() {
    return sentOffset;
  }

  int getUnsavedSize() {
    return unsavedBytes.getSize();
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns whether FINISH has been sent on any connection, and every byte is saved. */
  boolean isDelivered() {
    return wasFinishEverSent && getUnsavedSize() == 0;
  }

  void writeBytes(ByteBuffer source, Timestamp now) {
    unsavedBytes.appendBytes(source);
    boolean isRecent = !writeTimes.isEmpty() && now.measureSince(writeTimes.getLast().time).toMillis() == 0;
    Timestamp time = isRecent ? writeTimes.removeLast().time : now;
    writeTimes.addLast(new WriteTime(unsavedBytes.getEndOffset(), time));
  }

  void finishStream() {
    isFinished = true;
  }

  void handleAck(long offset) throws ProtocolException {
    if (Long.compareUnsigned(offset, sentOffset) > 0) {
      throw new ProtocolException(
          "the edge's offset=" + Long.toUnsignedString(offset) + " exceeds sentOffset=" + sentOffset);
    }
    if (offset > getSavedOffset()) {
      unsavedBytes.releaseBefore(offset);
    }
    while (!writeTimes.isEmpty() && writeTimes.getFirst().endOffset <= offset) {
      writeTimes.removeFirst();
    }
  }

  /** The gateway has exactly the bytes before {@code finalOffset}, so all later ones count as unsent. */
  void handleFinalOffset(long finalOffset) throws ProtocolException {
    if (finalOffset < getSavedOffset()) {
      throw new ProtocolException("finalOffset=" + finalOffset + " is below savedOffset=" + getSavedOffset());
    }
    handleAck(finalOffset);
    sentOffset = finalOffset;
    isFinishSent = false;
  }

  void setWindow(long size) {
    window = size;
  }

  ResumeRequest createResumeRequest(Timestamp now) {
    Duration age = writeTimes.isEmpty() ? Duration.ZERO : now.measureSince(writeTimes.getFirst().time);
    return new ResumeRequest(getSavedOffset(), getUnsavedSize(), age);
  }

  /** Returns the next DATA or FINISH, or null. */
  ByteBuffer pollMessage() {
    long endOffset = Math.min(unsavedBytes.getEndOffset(), getSavedOffset() + window);
    if (sentOffset < endOffset) {
      int count = (int) Math.min(endOffset - sentOffset, Messages.MAX_BODY_SIZE);
      sentOffset += count;
      return Messages.createMessage(Messages.DATA, count).put(unsavedBytes.viewBytes(sentOffset - count, count));
    }
    if (!isFinished || isFinishSent || sentOffset < unsavedBytes.getEndOffset()) {
      return null;
    }
    isFinishSent = true;
    wasFinishEverSent = true;
    return Messages.createMessage(Messages.FINISH, 0);
  }
}
