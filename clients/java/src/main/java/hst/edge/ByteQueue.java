package hst.edge;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The bytes of a stream from a begin offset up to an end offset. */
final class ByteQueue {
  private byte[] bytes = new byte[0];
  private int beginIndex;
  private int size;
  private long beginOffset;

  long getBeginOffset() {
    return beginOffset;
  }

  long getEndOffset() {
    return beginOffset + size;
  }

  int getSize() {
    return size;
  }

  void appendBytes(ByteBuffer source) {
    int count = source.remaining();
    if (count > bytes.length - beginIndex - size) {
      int capacity = Math.multiplyExact(2, Math.addExact(size, count));
      byte[] target = capacity > bytes.length ? new byte[capacity] : bytes;
      System.arraycopy(bytes, beginIndex, target, 0, size);
      bytes = target;
      beginIndex = 0;
    }
    source.get(bytes, beginIndex + size, count);
    size += count;
  }

  /** The result is valid until the next {@link #appendBytes}. */
  ByteBuffer viewBytes(long offset, int count) {
    return ByteBuffer.wrap(bytes, beginIndex + (int) (offset - beginOffset), count)
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  void releaseBefore(long offset) {
    int count = (int) (offset - beginOffset);
    beginIndex += count;
    size -= count;
    beginOffset = offset;
  }
}
