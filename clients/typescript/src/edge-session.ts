import { Code } from "./messages.js";
import { SessionDriver, type SocketFactory } from "./session-driver.js";
import { SessionMonitor } from "./session-monitor.js";
import { SessionProtocol } from "./session-protocol.js";
import { resolveSettings, type Settings } from "./settings.js";
import { readClocks } from "./timestamp.js";
import { type ConnectionState, type SessionEnd, SessionEndedError, type SessionOptions } from "./types.js";

/**
 * A byte stream in each direction between a terminal and its gateway. Each byte arrives once and in order, or
 * `closed` tells which written bytes the gateway has.
 */
export class EdgeSession {
  /**
   * The gateway's stream. It ends when the gateway finishes it. After any other end of the session, it returns
   * the bytes that had arrived, and then fails with a `SessionEndedError`.
   */
  readonly readable: ReadableStream<Uint8Array>;
  /** The terminal's stream. Closing it finishes only this direction. */
  readonly writable: WritableStream<Uint8Array>;
  /** Never rejects. A session completes once both streams are finished, and `readable` is read to its end. */
  readonly closed: Promise<SessionEnd>;
  readonly #settings: Settings;
  readonly #monitor: SessionMonitor;
  readonly #driver: SessionDriver;
  #isReadableCancelled = false;

  private constructor(options: SessionOptions, createSocket: SocketFactory) {
    this.#settings = resolveSettings(options);
    const protocol = new SessionProtocol(this.#settings);
    this.#monitor = new SessionMonitor(protocol);
    this.#driver = new SessionDriver(this.#settings, this.#monitor, createSocket);
    this.closed = new Promise((resolve) => {
      this.#monitor.addListener(() => protocol.end && resolve(protocol.end));
    });
    // Without a queue in the stream, a byte is acknowledged only after the application has read it.
    this.readable = new ReadableStream(
      {
        pull: (output) => this.#readBytes(output),
        cancel: () => void (this.#isReadableCancelled = true),
      },
      { highWaterMark: 0 },
    );
    this.writable = new WritableStream({
      write: (bytes) => this.#writeBytes(bytes),
      close: () => {
        protocol.outgoing.isFinished = true;
        this.#monitor.notifyChange();
      },
    });
  }

  /** @internal */
  static async connect(options: SessionOptions, createSocket: SocketFactory): Promise<EdgeSession> {
    const session = new EdgeSession(options, createSocket);
    const { protocol } = session.#monitor;
    await session.#monitor.waitUntil(() => protocol.wasAccepted);
    if (!protocol.wasAccepted) throw new SessionEndedError(await session.closed);
    return session;
  }

  get state(): ConnectionState {
    return this.#driver.state;
  }

  /** The number of written bytes that the gateway is known to have saved. */
  get savedOffset(): number {
    return this.#monitor.protocol.outgoing.savedOffset;
  }

  /** Logs off without waiting for unsaved bytes, and returns which of them the gateway has. */
  async abort(): Promise<SessionEnd> {
    this.#monitor.protocol.requestClose(Code.ShuttingDown, "the terminal has logged off");
    this.#monitor.notifyChange();
    await this.#monitor.waitUntil(() => false, this.#settings.retryTimeoutMs);
    this.#monitor.endSession(Code.Timeout, "no edge has answered CLOSE");
    return this.closed;
  }

  /**
   * Waits for at most `retryTimeoutMs` until the gateway has saved the bytes of all resolved writes, and logs
   * off. Rejects with a `SessionEndedError` if the gateway may lack some of them.
   */
  async close(): Promise<SessionEnd> {
    const { outgoing } = this.#monitor.protocol;
    await this.#monitor.waitUntil(() => outgoing.unsavedSize === 0, this.#settings.retryTimeoutMs);
    const end = await this.abort();
    if (outgoing.unsavedSize > 0) throw new SessionEndedError(end);
    return end;
  }

  async #readBytes(output: ReadableStreamDefaultController<Uint8Array>): Promise<void> {
    const { incoming } = this.#monitor.protocol;
    await this.#monitor.waitUntil(() => incoming.unreadSize > 0 || incoming.isFinished);
    if (this.#isReadableCancelled) return;
    if (incoming.unreadSize > 0) {
      output.enqueue(incoming.readBytes());
      this.#monitor.notifyChange();
    } else if (incoming.isFinished) {
      output.close();
    } else {
      throw new SessionEndedError(await this.closed);
    }
  }

  async #writeBytes(bytes: Uint8Array): Promise<void> {
    if (!(bytes instanceof Uint8Array)) throw new TypeError(`a chunk is a ${typeof bytes}, not a Uint8Array`);
    const { protocol } = this.#monitor;
    if (protocol.end) throw new SessionEndedError(protocol.end);
    protocol.outgoing.writeBytes(bytes, readClocks());
    this.#monitor.notifyChange();
    await this.#monitor.waitUntil(() => protocol.outgoing.unsavedSize < this.#settings.bufferSize);
  }
}
