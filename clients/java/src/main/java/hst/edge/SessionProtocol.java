package hst.edge;

import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A terminal's side of the edge protocol, without I/O or a clock. */
final class SessionProtocol {
  private enum Phase {
    DISCONNECTED,
    LOGGING_ON,
    DECIDING,
    OPEN,
    ENDED
  }

  record GoAway(int code, long retryDelayMillis, String text) {}

  private static final long ACK_DELAY_NANOS = 500_000_000;

  final OutgoingStream outgoing = new OutgoingStream();
  final IncomingStream incoming;
  private final EdgeOptions options;
  private final StateNotifier notifier;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private Phase phase = Phase.DISCONNECTED;
  private byte[] resumeToken; // Null before the first ACCEPT.
  private boolean isAckRequested;
  private Long ackDeadline;
  private int closeCode;
  private String closeText; // Not null once the application has asked for the end.
  private boolean isCloseSent;
  private ResumeRequest resumeRequest; // Not null once this connection has asked for a decision.
  private GoAway goAway;
  private SessionEnd end;

  SessionProtocol(EdgeOptions options) {
    this.options = options;
    notifier = new StateNotifier(options.stateListener);
    incoming = new IncomingStream(options.bufferSize);
  }

  boolean isOpen() {
    return notifier.getState() == ConnectionState.OPEN;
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

  /** Returns the request for {@link #decideResume} once after the ACCEPT of a resume, and otherwise null. */
  ResumeRequest takeResumeRequest(Timestamp now) {
    if (phase != Phase.DECIDING || resumeRequest != null) {
      return null;
    }
    resumeRequest = outgoing.createResumeRequest(now);
    return resumeRequest;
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
    resumeRequest = null;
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

  /** Returns whether the session was open. */
  boolean handleDisconnect(String reason) {
    boolean wasOpen = isOpen();
    if (wasAccepted() && resumeToken.length == 0) {
      endSession(Messages.CODE_NOT_RESUMABLE, reason + ", and the cluster keeps no logs");
    } else if (phase != Phase.ENDED) {
      phase = Phase.DISCONNECTED;
      notifier.setState(ConnectionState.RECONNECTING);
    }
    return wasOpen;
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

  /** Ignores the decision for an earlier connection's {@code request}. */
  void decideResume(ResumeRequest request, boolean shouldResume) {
    if (phase != Phase.DECIDING || request != resumeRequest) {
      return;
    }
    if (shouldResume) {
      queueMessage(Messages.createMessage(Messages.CONTINUE, 0));
      openStreams();
    } else {
      // This is no logoff, so a venue that cancels on disconnect still does.
      requestClose(Messages.CODE_TIMEOUT, "the application has declined to resume");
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
    if (phase == Phase.DECIDING) {
      phase = Phase.OPEN;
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
      notifier.setState(ConnectionState.CLOSED);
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
    } else if (phase == Phase.DECIDING && isAckRequested) {
      queueAck();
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
      queueAck();
    }
  }

  private void queueAck() {
    queueMessage(Messages.createMessage(Messages.ACK, 8).putLong(incoming.acknowledgeReadBytes()));
    isAckRequested = false;
    ackDeadline = null;
  }

  private void openStreams() {
    phase = Phase.OPEN;
    if (!isClosing()) {
      notifier.setState(ConnectionState.OPEN);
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
    if (wasAccepted() && !isClosing()) {
      phase = Phase.DECIDING;
    } else {
      openStreams();
    }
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
    boolean isDelivered = isFinal && incoming.isFinished() && outgoing.isDelivered();
    endSession((flags & Messages.FLAG_COMPLETED) != 0 || isDelivered, code, Messages.readText(body));
  }
}
