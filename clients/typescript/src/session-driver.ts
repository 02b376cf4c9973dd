import { type EdgeSocket, runConnection } from "./edge-connection.js";
import { Code, MAX_LOGON_TOKEN_SIZE } from "./messages.js";
import type { SessionMonitor } from "./session-monitor.js";
import type { GoAway } from "./session-protocol.js";
import type { Settings } from "./settings.js";
import { readClocks } from "./timestamp.js";
import type { ConnectionState } from "./types.js";

// A first logon fails after this many failed connections to each edge. A GO_AWAY does not count.
const LOGON_ROUND_COUNT = 3;
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 2_000;

export type SocketFactory = (url: string) => EdgeSocket;

/** Connects to the edges in turn until the session has ended. */
export class SessionDriver {
  state: ConnectionState = "reconnecting";
  #attemptCount = 0;
  #failureCount = 0;
  #connectionIndex = 0;
  #decidingConnectionIndex = -1;
  #lastFailure: GoAway = { code: Code.Timeout, retryDelayMs: 0, text: "no edge has answered LOGON" };
  #retryTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly settings: Settings,
    private readonly monitor: SessionMonitor,
    private readonly createSocket: SocketFactory,
  ) {
    monitor.addListener(() => this.#handleChange());
    this.#startRetryTimer();
    this.#runConnections().catch((error: unknown) => monitor.endSession(Code.Unspecified, String(error)));
  }

  async #runConnections(): Promise<void> {
    const { edges } = this.settings;
    const { protocol } = this.monitor;
    const firstIndex = Math.floor(Math.random() * edges.length);
    while (!protocol.end) {
      const url = edges[(firstIndex + this.#connectionIndex) % edges.length] ?? "";
      const cause = await this.#runAttempt(url);
      ++this.#connectionIndex;
      if (!protocol.goAway) ++this.#failureCount;
      this.#lastFailure = { ...cause, text: `${url}: ${cause.text}` };
      protocol.handleDisconnect(this.#lastFailure.text);
      if (!protocol.wasAccepted && this.#failureCount >= LOGON_ROUND_COUNT * edges.length) this.#endRetries();
      this.monitor.notifyChange();
      if (!protocol.end && this.state === "open") {
        this.#startRetryTimer();
        this.#setState("reconnecting");
      }
      const roundCount = Math.floor(this.#attemptCount++ / edges.length);
      const backoffMs = Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** roundCount, MAX_BACKOFF_MS);
      await this.monitor.waitUntil(
        () => false,
        Math.min(cause.retryDelayMs + backoffMs, this.settings.retryTimeoutMs),
      );
    }
  }

  /** An exception of the token's source counts as a failed connection, so the session retries. */
  async #runAttempt(url: string): Promise<GoAway> {
    const { logonToken, timeoutMs } = this.settings;
    let text: string;
    try {
      text = typeof logonToken === "string" ? logonToken : await logonToken();
    } catch (error) {
      return { code: Code.Timeout, retryDelayMs: 0, text: `logonToken has failed: ${String(error)}` };
    }
    if (this.monitor.protocol.end) return this.#lastFailure;
    const token = new TextEncoder().encode(text.trim());
    if (token.length > MAX_LOGON_TOKEN_SIZE) {
      throw new RangeError(`the logon token has ${token.length} bytes, more than ${MAX_LOGON_TOKEN_SIZE}`);
    }
    return runConnection(this.createSocket(url), this.monitor, token, timeoutMs);
  }

  #handleChange(): void {
    const { phase, isClosing } = this.monitor.protocol;
    if (phase === "deciding" && this.#decidingConnectionIndex !== this.#connectionIndex) {
      this.#decidingConnectionIndex = this.#connectionIndex;
      void this.#decideResume();
    } else if ((phase === "open" && !isClosing) || phase === "ended") {
      clearTimeout(this.#retryTimer);
      this.#setState(phase === "open" ? "open" : "closed");
    }
  }

  async #decideResume(): Promise<void> {
    const { protocol } = this.monitor;
    const connectionIndex = this.#connectionIndex;
    let shouldResume = false;
    try {
      shouldResume = await this.settings.shouldResume(protocol.outgoing.createResumeRequest(readClocks()));
    } catch (error) {
      console.error("shouldResume has failed:", error);
    }
    if (connectionIndex !== this.#connectionIndex) return;
    protocol.decideResume(shouldResume);
    this.monitor.notifyChange();
  }

  #setState(state: ConnectionState): void {
    if (state === this.state) return;
    this.state = state;
    // An exception of the listener must not interrupt the session.
    queueMicrotask(() => this.settings.onStateChange(state));
  }

  #startRetryTimer(): void {
    this.#attemptCount = 0;
    this.#retryTimer = setTimeout(() => this.#endRetries(), this.settings.retryTimeoutMs);
  }

  #endRetries(): void {
    this.monitor.endSession(this.#lastFailure.code, this.#lastFailure.text);
  }
}
