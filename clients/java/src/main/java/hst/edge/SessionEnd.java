package hst.edge;

import java.util.OptionalLong;

/**
 * How a session has ended, and which written bytes the gateway has.
 *
 * @param isCompleted whether both streams have been finished and delivered whole
 * @param code a code of the edge protocol; those from 1000 on belong to the application
 * @param text the reason, for people
 * @param savedOffset the gateway has the bytes before this offset
 * @param sentOffset the gateway has no byte from this offset on; those between the offsets are in doubt
 */
public record SessionEnd(boolean isCompleted, int code, String text, long savedOffset, long sentOffset) {
  /** Returns the exact number of bytes that the gateway has, unless some are in doubt. */
  public OptionalLong finalOffset() {
    return savedOffset == sentOffset ? OptionalLong.of(savedOffset) : OptionalLong.empty();
  }
}
