package hst.edge;

/** Whether a session has a connection to an edge. */
public enum ConnectionState {
  /** Bytes flow in both directions. */
  OPEN,
  /** The connection has failed. Written bytes are buffered until the session resumes or ends. */
  RECONNECTING,
  /** The session has ended; see {@link EdgeSession#awaitEnd()}. */
  CLOSED
}
