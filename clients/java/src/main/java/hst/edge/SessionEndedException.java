package hst.edge;

import java.io.IOException;

/** The session has ended before an operation could succeed. */
public final class SessionEndedException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient SessionEnd end;

  SessionEndedException(SessionEnd end) {
    super(
        "the session has ended: %s (code=%d, savedOffset=%d, sentOffset=%d)"
            .formatted(end.text(), end.code(), end.savedOffset(), end.sentOffset()));
    this.end = end;
  }

  /** Returns the reason, and which written bytes the gateway has. */
  public SessionEnd getEnd() {
    return end;
  }
}
