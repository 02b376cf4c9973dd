import { ByteQueue } from "./byte-queue.js";
import { ProtocolError } from "./messages.js";

/** The received bytes that the application has not read. Only read bytes are acknowledged. */
export class IncomingStream {
  isFinished = false;
  readonly #unreadBytes = new ByteQueue();
  // The offset of the connection's next DATA. A new connection repeats the bytes that are still unread.
  #connectionOffset = 0;
  #acknowledgedOffset = 0;

  constructor(private readonly window: number) {}

  get unreadSize(): number {
    return this.#unreadBytes.size;
  }

  get hasPendingAck(): boolean {
    return this.#acknowledgeableOffset > this.#acknowledgedOffset;
  }

  get isAckUrgent(): boolean {
    return this.#acknowledgeableOffset - this.#acknowledgedOffset >= (this.isFinished ? 1 : this.window / 4);
  }

  get #acknowledgeableOffset(): number {
    return Math.min(this.#unreadBytes.beginOffset, this.#connectionOffset);
  }

  /** Returns the offset from which a new connection must send. */
  startConnection(): number {
    this.#connectionOffset = this.#unreadBytes.beginOffset;
    return this.acknowledgeReadBytes();
  }

  handleData(bytes: Uint8Array): void {
    const repeatedSize = this.#unreadBytes.endOffset - this.#connectionOffset;
    this.#connectionOffset += bytes.length;
    if (this.#connectionOffset - this.#acknowledgedOffset > this.window) {
      throw new ProtocolError(`DATA up to offset=${this.#connectionOffset} exceeds the receive window`);
    }
    this.#unreadBytes.appendBytes(bytes.subarray(repeatedSize));
  }

  /** Returns a copy, so that the application may transfer its buffer. */
  readBytes(): Uint8Array {
    const bytes = this.#unreadBytes.viewBytes(this.#unreadBytes.beginOffset, this.unreadSize).slice();
    this.#unreadBytes.releaseBefore(this.#unreadBytes.endOffset);
    return bytes;
  }

  acknowledgeReadBytes(): number {
    this.#acknowledgedOffset = this.#acknowledgeableOffset;
    return this.#acknowledgedOffset;
  }
}
