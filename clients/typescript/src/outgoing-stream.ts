import { ByteQueue } from "./byte-queue.js";
import { frameMessage, MAX_BODY_SIZE, MessageType, ProtocolError } from "./messages.js";
import { measureElapsedMs, type Timestamp } from "./timestamp.js";
import type { ResumeRequest } from "./types.js";

const WRITE_TIME_RESOLUTION_MS = 1;

/** The written bytes that the gateway has not saved. */
export class OutgoingStream {
  sentOffset = 0;
  window = 0;
  isFinished = false;
  readonly #unsavedBytes = new ByteQueue();
  readonly #writeTimes: { endOffset: number; time: Timestamp }[] = [];
  #isFinishSent = false;
  #wasFinishEverSent = false;

  get savedOffset(): number {
    return this.#unsavedBytes.beginOffset;
  }

  get unsavedSize(): number {
    return this.#unsavedBytes.size;
  }

  /** Whether FINISH has been sent on any connection, and every byte is saved. */
  get isDelivered(): boolean {
    return this.#wasFinishEverSent && this.unsavedSize === 0;
  }

  writeBytes(bytes: Uint8Array, now: Timestamp): void {
    if (bytes.length === 0) return;
    this.#unsavedBytes.appendBytes(bytes);
    const { endOffset } = this.#unsavedBytes;
    const last = this.#writeTimes.at(-1);
    if (last && measureElapsedMs(last.time, now) < WRITE_TIME_RESOLUTION_MS) last.endOffset = endOffset;
    else this.#writeTimes.push({ endOffset, time: now });
  }

  handleAck(offset: number): void {
    if (offset > this.sentOffset) {
      throw new ProtocolError(`the edge's offset=${offset} exceeds sentOffset=${this.sentOffset}`);
    }
    if (offset > this.savedOffset) this.#unsavedBytes.releaseBefore(offset);
    while (this.#writeTimes[0] && this.#writeTimes[0].endOffset <= offset) this.#writeTimes.shift();
  }

  /** The gateway has exactly the bytes before `finalOffset`, so all later ones count as unsent. */
  handleFinalOffset(finalOffset: number): void {
    if (finalOffset < this.savedOffset) {
      throw new ProtocolError(`finalOffset=${finalOffset} is below savedOffset=${this.savedOffset}`);
    }
    this.handleAck(finalOffset);
    this.sentOffset = finalOffset;
    this.#isFinishSent = false;
  }

  createResumeRequest(now: Timestamp): ResumeRequest {
    const unsavedAgeMs = measureElapsedMs(this.#writeTimes[0]?.time ?? now, now);
    return { finalOffset: this.savedOffset, unsavedSize: this.unsavedSize, unsavedAgeMs };
  }

  /** Appends the DATA that the window allows, and then FINISH, to `output`. */
  pollMessages(output: Uint8Array[]): void {
    const endOffset = this.savedOffset + Math.min(this.unsavedSize, this.window);
    while (this.sentOffset < endOffset) {
      const count = Math.min(endOffset - this.sentOffset, MAX_BODY_SIZE);
      output.push(...frameMessage(MessageType.Data, this.#unsavedBytes.viewBytes(this.sentOffset, count)));
      this.sentOffset += count;
    }
    if (this.isFinished && !this.#isFinishSent && this.sentOffset === this.#unsavedBytes.endOffset) {
      output.push(...frameMessage(MessageType.Finish));
      this.#isFinishSent = this.#wasFinishEverSent = true;
    }
  }
}
