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
   * the bytes that had arrived, and then fails with a `SessionEndedError`. Cancelling it discards all input.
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
  // The chunks in the queue of `writable`. Undefined once the application has closed, aborted or misused it.
  #queuedChunkCount: number | undefined = 0;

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
        cancel: () => this.#discardInput(),
      },
      { highWaterMark: 0 },
    );
    this.writable = new WritableStream(
      {
        write: (bytes) => this.#writeBytes(bytes),
        close: () => {
          protocol.outgoing.isFinished = true;
          this.#stopCountingChunks();
        },
        abort: () => this.#stopCountingChunks(),
      },
      {
        // Only this callback runs when a chunk enters the queue.
        size: () => {
          if (this.#queuedChunkCount !== undefined) ++this.#queuedChunkCount;
          return 1;
        },
      },
    );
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
   * Waits for at most `retryTimeoutMs` until the gateway has saved all written bytes, and logs off.
   * Rejects with a `SessionEndedError` if the gateway may lack some of them.
   */
  async close(): Promise<SessionEnd> {
    const { outgoing } = this.#monitor.protocol;
    const isSaved = (): boolean => outgoing.unsavedSize === 0 && !this.#queuedChunkCount;
    await this.#monitor.waitUntil(isSaved, this.#settings.retryTimeoutMs);
    const end = await this.abort();
    if (!isSaved()) throw new SessionEndedError(end);
    return end;
  }

  #stopCountingChunks(): void {
    this.#queuedChunkCount = undefined;
    this.#monitor.notifyChange();
  }

  #discardInput(): void {
    const { incoming } = this.#monitor.protocol;
    this.#isReadableCancelled = true;
    this.#monitor.addListener(() => {
      if (incoming.unreadSize === 0) return;
      incoming.readBytes();
      this.#monitor.notifyChange();
    });
    this.#monitor.notifyChange();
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
    if (!(bytes instanceof Uint8Array)) {
      this.#stopCountingChunks();
      throw new TypeError(`a chunk is a ${typeof bytes}, not a Uint8Array`);
    }
    const { protocol } = this.#monitor;
    if (protocol.end || protocol.isClosing) throw new SessionEndedError(await this.closed);
    if (this.#queuedChunkCount !== undefined) --this.#queuedChunkCount;
    protocol.outgoing.writeBytes(bytes, readClocks());
    this.#monitor.notifyChange();
    await this.#monitor.waitUntil(() => protocol.outgoing.unsavedSize < this.#settings.bufferSize);
  }
}
