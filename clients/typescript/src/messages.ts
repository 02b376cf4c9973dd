// The constants and the framing of the edge protocol.

export const MessageType = {
  Logon: 1,
  Accept: 2,
  Continue: 3,
  Data: 4,
  Ack: 5,
  Ping: 6,
  Finish: 7,
  Token: 8,
  GoAway: 9,
  Close: 10,
} as const;

export const CloseFlag = { Final: 1, Completed: 2 } as const;

export const Code = {
  Unspecified: 0,
  ShuttingDown: 2,
  ProtocolViolation: 9,
  Timeout: 12,
  NotResumable: 14,
} as const;

export const VERSION = 1;
export const HEADER_SIZE = 4;
export const MAX_BODY_SIZE = 16_384;
export const MAX_LOGON_TOKEN_SIZE = 4_000;

export class ProtocolError extends Error {}

function encodeInteger(value: number, size: number): Uint8Array {
  const bytes = new Uint8Array(size);
  for (let index = 0; index < size; ++index) bytes[index] = value / 256 ** index;
  return bytes;
}

export const u16 = (value: number): Uint8Array => encodeInteger(value, 2);
export const u32 = (value: number): Uint8Array => encodeInteger(value, 4);
export const u64 = (value: number): Uint8Array => encodeInteger(value, 8);

function countBytes(fields: readonly Uint8Array[]): number {
  return fields.reduce((size, field) => size + field.length, 0);
}

export function encodeFields(fields: readonly Uint8Array[]): Uint8Array {
  const bytes = new Uint8Array(countBytes(fields));
  let index = 0;
  for (const field of fields) {
    bytes.set(field, index);
    index += field.length;
  }
  return bytes;
}

/** Returns the fields of a message with its header. */
export function frameMessage(type: number, ...body: Uint8Array[]): Uint8Array[] {
  return [u16(type), u16(countBytes(body)), ...body];
}

export class FieldReader {
  #index = 0;

  constructor(private readonly bytes: Uint8Array) {}

  /** An offset above 2^53 is inexact, and fails the caller's comparison with the bytes that it has sent. */
  readInteger(size: number): number {
    if (this.#index + size > this.bytes.length) {
      throw new ProtocolError(`a message body of ${this.bytes.length} bytes is too short`);
    }
    this.#index += size;
    return this.bytes.subarray(this.#index - size, this.#index).reduceRight((sum, byte) => sum * 256 + byte);
  }

  readRest(): Uint8Array {
    return this.bytes.subarray(this.#index);
  }

  readText(): string {
    return new TextDecoder().decode(this.readRest());
  }
}

/** Splits the bytes of one connection into messages. */
export class MessageParser {
  #pendingBytes: Uint8Array = new Uint8Array();

  *parseMessages(bytes: Uint8Array): Generator<[type: number, body: FieldReader]> {
    this.#pendingBytes = this.#pendingBytes.length > 0 ? encodeFields([this.#pendingBytes, bytes]) : bytes;
    while (this.#pendingBytes.length >= HEADER_SIZE) {
      const header = new FieldReader(this.#pendingBytes);
      const type = header.readInteger(2);
      const endIndex = HEADER_SIZE + header.readInteger(2);
      if (this.#pendingBytes.length < endIndex) return;
      const body = this.#pendingBytes.subarray(HEADER_SIZE, endIndex);
      this.#pendingBytes = this.#pendingBytes.subarray(endIndex);
      yield [type, new FieldReader(body)];
    }
  }
}
