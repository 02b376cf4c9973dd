/** The bytes of a stream from `beginOffset` up to `endOffset`. */
export class ByteQueue {
  beginOffset = 0;
  size = 0;
  #bytes = new Uint8Array();
  #beginIndex = 0;

  get endOffset(): number {
    return this.beginOffset + this.size;
  }

  appendBytes(source: Uint8Array): void {
    if (this.#beginIndex + this.size + source.length > this.#bytes.length) {
      const bytes = new Uint8Array(Math.max(2 * (this.size + source.length), 4096));
      bytes.set(this.viewBytes(this.beginOffset, this.size));
      this.#bytes = bytes;
      this.#beginIndex = 0;
    }
    this.#bytes.set(source, this.#beginIndex + this.size);
    this.size += source.length;
  }

  /** The queue never overwrites the result. */
  viewBytes(offset: number, count: number): Uint8Array {
    const index = this.#beginIndex + offset - this.beginOffset;
    return this.#bytes.subarray(index, index + count);
  }

  releaseBefore(offset: number): void {
    this.#beginIndex += offset - this.beginOffset;
    this.size -= offset - this.beginOffset;
    this.beginOffset = offset;
  }
}
