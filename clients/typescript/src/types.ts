/** Whether a session has a connection to an edge. While it reconnects, written bytes are buffered. */
export type ConnectionState = "open" | "reconnecting" | "closed";

/** The state of a session whose connection has failed, from which the application decides whether to resume. */
export interface ResumeRequest {
  /** The gateway has exactly the written bytes before this offset. */
  finalOffset: number;
  /** The number of written bytes from `finalOffset` on, which a resume sends. */
  unsavedSize: number;
  /** The time since the first of those bytes was written, or 0 without any. */
  unsavedAgeMs: number;
}

/** How a session has ended. If the two offsets are equal, they are the exact final offset. */
export interface SessionEnd {
  /** Whether both streams have been finished and delivered whole. */
  isCompleted: boolean;
  /** A code of the edge protocol. Those from 1000 on belong to the application. */
  code: number;
  /** The reason, for people. */
  text: string;
  /** The gateway has the written bytes before this offset. */
  savedOffset: number;
  /** The gateway has no byte from this offset on. Those between the two offsets are in doubt. */
  sentOffset: number;
}

export interface SessionOptions {
  /** The `wss://HOST:PORT/` URLs of edges, or of a load balancer in front of several. */
  edges: readonly string[];
  /** The account's logon token. Each reconnect needs an unexpired one, so a long session passes a function. */
  logonToken: string | (() => string | Promise<string>);
  /** The 16 bytes of the logon request that the gateway's application defines. */
  logonParameters?: Uint8Array;
  /** How long an edge may be silent before the session reconnects. The default is 5 s. */
  timeoutMs?: number;
  /** How long a logon, a reconnect or `close()` may take. The default is 60 s. */
  retryTimeoutMs?: number;
  /**
   * The age below which unsaved bytes are sent again after a failure. With the default of 0, a session that has
   * unsaved bytes ends instead, and reports its final offset.
   */
  maxResumeAgeMs?: number;
  /**
   * Decides after each reconnect, instead of `maxResumeAgeMs`: true resumes, and false ends the session.
   * A gateway's failure within `maxResumeAgeMs` causes no reconnect. An exception counts as false.
   */
  shouldResume?: (request: ResumeRequest) => boolean | Promise<boolean>;
  /** Called after each change of `state`. */
  onStateChange?: (state: ConnectionState) => void;
  /** The number of unsaved bytes at which writes wait, and the limit of unread ones. The default is 1 MiB. */
  bufferSize?: number;
}

/** The session has ended before an operation could succeed. */
export class SessionEndedError extends Error {
  override readonly name = "SessionEndedError";

  constructor(readonly end: SessionEnd) {
    const { text, code, savedOffset, sentOffset } = end;
    super(
      `the session has ended: ${text} (code=${code}, savedOffset=${savedOffset}, sentOffset=${sentOffset})`,
    );
  }
}
