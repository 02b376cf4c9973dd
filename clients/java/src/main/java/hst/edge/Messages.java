package hst.edge;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** The constants and the framing of the edge protocol. */
final class Messages {
  static final int LOGON = 1;
  static final int ACCEPT = 2;
  static final int CONTINUE = 3;
  static final int DATA = 4;
  static final int ACK = 5;
  static final int PING = 6;
  static final int FINISH = 7;
  static final int TOKEN = 8;
  static final int GO_AWAY = 9;
  static final int CLOSE = 10;

  static final int FLAG_FINAL = 1;
  static final int FLAG_COMPLETED = 2;

  static final int CODE_UNSPECIFIED = 0;
  static final int CODE_SHUTTING_DOWN = 2;
  static final int CODE_PROTOCOL_VIOLATION = 9;
  static final int CODE_TIMEOUT = 12;
  static final int CODE_NOT_RESUMABLE = 14;

  static final int VERSION = 1;
  static final int HEADER_SIZE = 4;
  static final int MAX_BODY_SIZE = 16_384;
  static final int MAX_LOGON_TOKEN_SIZE = 4_000;
  static final int LOGON_PARAMETERS_SIZE = 16;

  private Messages() {}

  static ByteBuffer allocateBuffer(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns a message whose position is at the start of its body. */
  static ByteBuffer createMessage(int type, int bodySize) {
    return allocateBuffer(HEADER_SIZE + bodySize).putShort((short) type).putShort((short) bodySize);
  }

  /** The {@code orders} application reads these as a request for no reports. */
  static byte[] createDefaultLogonParameters() {
    return allocateBuffer(LOGON_PARAMETERS_SIZE).putLong(0).putInt(24).putInt(24).array();
  }

  static int readUnsignedShort(ByteBuffer buffer) {
    return Short.toUnsignedInt(buffer.getShort());
  }

  static byte[] readRest(ByteBuffer body) {
    byte[] rest = new byte[body.remaining()];
    body.get(rest);
    return rest;
  }

  static String readText(ByteBuffer body) {
    return new String(readRest(body), StandardCharsets.UTF_8);
  }
}
