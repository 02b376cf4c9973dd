package hst.edge;

import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A terminal's side of the edge protocol, without I/O, threads or a clock. */
final class SessionProtocol {
  enum Phase {
    DISCONNECTED,
    LOGGING_ON,
    DECIDING,
    OPEN,
    ENDED
  }

  record GoAway(int code, long retryDelayMillis, String text) {}

  private static final long ACK_DELAY_NANOS = 20_000_000;

  final OutgoingStream outgoing = new OutgoingStream();
  final IncomingStream incoming;
  private final EdgeOptions options;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private Phase phase = Phase.DISCONNECTED;
  private byte[] resumeToken; // Null before the first ACCEPT.
  private boolean isAckRequested;
  private Long ackDeadline;
  private int closeCode;
  private String closeText; // Not null once the application has asked for the end.
  private boolean isCloseSent;
  private GoAway goAway;
  private SessionEnd end;

  SessionProtocol(EdgeOptions options) {
    this.options = options;
    incoming = new IncomingStream(options.bufferSize);
  }

  Phase getPhase() {
    return phase;
  }

  boolean isConnected() {
    return phase != Phase.DISCONNECTED && phase != Phase.ENDED;
  }

  boolean wasAccepted() {
    return resumeToken != null;
  }

  boolean isClosing() {
    return closeText != null;
  }

  /** Returns the message that has ended the last connection once, and otherwise null. */
  GoAway takeGoAway() {
    GoAway result = goAway;
    goAway = null;
    return result;
  }

  /** Returns null before the end. */
  SessionEnd getEnd() {
    return end;
  }

  /** Returns the time at which {@link #pollOutput} has a delayed ACK, or null. */
  Long getAckDeadline() {
    return phase == Phase.OPEN && !isCloseSent ? ackDeadline : null;
  }

  void startLogon(byte[] logonToken) {
    if (phase == Phase.ENDED) {
      return;
    }
    phase = Phase.LOGGING_ON;
    isCloseSent = false;
    output.reset();
    byte[] token = wasAccepted() ? resumeToken : new byte[0];
    queueMessage(
        Messages.createMessage(Messages.LOGON, 44 + logonToken.length + token.length)
            .putShort((short) Messages.VERSION)
            .putShort((short) logonToken.length)
            .putInt(options.bufferSize)
            .putInt((int) options.maxResumeAge.toMillis())
            .putLong(outgoing.getSavedOffset())
            .putLong(incoming.startConnection())
            .put(options.logonParameters)
            .put(logonToken)
            .put(token));
  }

  void handleDisconnect(String reason) {
    if (wasAccepted() && resumeToken.length == 0) {
      endSession(Messages.CODE_NOT_RESUMABLE, reason + ", and the cluster keeps no logs");
    } else if (phase != Phase.ENDED) {
      phase = Phase.DISCONNECTED;
    }
  }

  void handleMessage(int type, ByteBuffer body) {
    try {
      switch (type) {
        case Messages.ACCEPT -> handleAccept(body);
        case Messages.DATA -> incoming.handleData(requireAccept(type, body));
        case Messages.ACK -> outgoing.handleAck(body.getLong());
        case Messages.PING -> isAckRequested = true;
        case Messages.FINISH -> incoming.handleFinish();
        case Messages.TOKEN -> resumeToken = Messages.readRest(requireAccept(type, body));
        case Messages.GO_AWAY -> handleGoAway(body);
        case Messages.CLOSE -> handleClose(body);
        default -> {
          // A later version of the protocol may add types.
        }
      }
    } catch (ProtocolException error) {
      endSession(Messages.CODE_PROTOCOL_VIOLATION, error.getMessage());
    } catch (BufferUnderflowException error) {
      endSession(Messages.CODE_PROTOCOL_VIOLATION, "a message of type=" + type + " is too short");
    }
  }

  void decideResume(boolean shouldResume) {
    if (phase != Phase.DECIDING) {
      return;
    }
    phase = Phase.OPEN;
    if (!shouldResume) {
      // This is no logoff, so a venue that cancels on disconnect still does.
      requestClose(Messages.CODE_TIMEOUT, "the application has declined to resume");
    } else if (!isClosing()) {
      queueMessage(Messages.createMessage(Messages.CONTINUE, 0));
    }
  }

  void requestPing() {
    queueMessage(Messages.createMessage(Messages.PING, 0));
  }

  void requestClose(int code, String text) {
    if (!isClosing()) {
      closeCode = code;
      closeText = text;
    }
  }

  /** Ends the session without an answer from an edge. */
  void endSession(int code, String text) {
    endSession(false, code, text);
  }

  private void endSession(boolean isCompleted, int code, String text) {
    if (phase != Phase.ENDED) {
      phase = Phase.ENDED;
      end = new SessionEnd(isCompleted, code, text, outgoing.getSavedOffset(), outgoing.getSentOffset());
    }
  }

  /** Returns the bytes to send now, which may be none. */
  byte[] pollOutput(long now) {
    if (phase == Phase.OPEN && !isCloseSent) {
      if (isClosing()) {
        queueClose();
      } else {
        queueStreamMessages(now);
      }
    }
    byte[] bytes = output.toByteArray();
    output.reset();
    return bytes;
  }

  private void queueStreamMessages(long now) {
    for (ByteBuffer message = outgoing.pollMessage(); message != null; message = outgoing.pollMessage()) {
      queueMessage(message);
    }
    if (!incoming.hasPendingAck()) {
      ackDeadline = null;
    } else if (ackDeadline == null) {
      ackDeadline = now + ACK_DELAY_NANOS;
    }
    boolean isDue = ackDeadline != null && (output.size() > 0 || incoming.isAckUrgent() || now - ackDeadline >= 0);
    if (isDue || isAckRequested) {
      queueMessage(Messages.createMessage(Messages.ACK, 8).putLong(incoming.acknowledgeReadBytes()));
      isAckRequested = false;
      ackDeadline = null;
    }
  }

  private void queueClose() {
    byte[] text = closeText.getBytes(StandardCharsets.UTF_8);
    queueMessage(
        Messages.createMessage(Messages.CLOSE, 20 + text.length)
            .putShort((short) closeCode)
            .putShort((short) 0)
            .putLong(0)
            .putLong(incoming.acknowledgeReadBytes())
            .put(text));
    isCloseSent = true;
  }

  private void queueMessage(ByteBuffer message) {
    output.writeBytes(message.array());
  }

  private ByteBuffer requireAccept(int type, ByteBuffer body) throws ProtocolException {
    if (phase == Phase.LOGGING_ON) {
      throw new ProtocolException("a message of type=" + type + " precedes ACCEPT");
    }
    return body;
  }

  private void handleAccept(ByteBuffer body) throws ProtocolException {
    if (phase != Phase.LOGGING_ON) {
      throw new ProtocolException("a connection has a second ACCEPT");
    }
    outgoing.handleFinalOffset(body.getLong());
    outgoing.setWindow(Integer.toUnsignedLong(body.getInt()));
    phase = wasAccepted() && !isClosing() ? Phase.DECIDING : Phase.OPEN;
    resumeToken = Messages.readRest(body);
  }

  private void handleGoAway(ByteBuffer body) {
    goAway =
        new GoAway(Messages.readUnsignedShort(body), Integer.toUnsignedLong(body.getInt()), Messages.readText(body));
    phase = Phase.DISCONNECTED;
  }

  private void handleClose(ByteBuffer body) throws ProtocolException {
    final int code = Messages.readUnsignedShort(body);
    int flags = Messages.readUnsignedShort(body);
    boolean isFinal = (flags & Messages.FLAG_FINAL) != 0;
    if (isFinal) {
      outgoing.handleFinalOffset(body.getLong());
    } else {
      outgoing.handleAck(body.getLong());
    }
    body.getLong();
    // If the connection fails just before the edge's CLOSE, only the final offset shows the completion.
    boolean isDelivered = isFinal && incoming.isFinished() && outgoing.isFinished() && outgoing.getUnsavedSize() == 0;
    endSession((flags & Messages.FLAG_COMPLETED) != 0 || isDelivered, code, Messages.readText(body));
  }
}
