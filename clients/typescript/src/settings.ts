import { encodeFields, MAX_BODY_SIZE, u32, u64 } from "./messages.js";
import type { SessionOptions } from "./types.js";

export type Settings = Required<SessionOptions>;

const MAX_INTEGER = 2 ** 31 - 1; // Also the longest delay of setTimeout().

/** Validates `options`, and adds the defaults. */
export function resolveSettings(options: SessionOptions): Settings {
  const {
    edges,
    logonToken,
    logonParameters = encodeFields([u64(0), u32(24), u32(24)]), // The `orders` application sends no reports.
    timeoutMs = 5_000,
    retryTimeoutMs = 60_000,
    maxResumeAgeMs = 0,
    shouldResume = (request) => request.unsavedSize === 0 || request.unsavedAgeMs < maxResumeAgeMs,
    onStateChange = () => undefined,
    bufferSize = 1 << 20,
  } = options;
  if (edges.length === 0 || edges.some((edge) => new URL(edge).protocol !== "wss:")) {
    throw new TypeError(`edges=[${edges.join(", ")}] must be one or more wss:// URLs`);
  }
  if (logonParameters.length !== 16) {
    throw new RangeError(`logonParameters has ${logonParameters.length} bytes, not 16`);
  }
  return {
    edges,
    logonToken,
    logonParameters,
    timeoutMs: checkInteger("timeoutMs", timeoutMs, 2),
    retryTimeoutMs: checkInteger("retryTimeoutMs", retryTimeoutMs, 1),
    maxResumeAgeMs: checkInteger("maxResumeAgeMs", maxResumeAgeMs, 0),
    shouldResume,
    onStateChange,
    bufferSize: checkInteger("bufferSize", bufferSize, MAX_BODY_SIZE),
  };
}

function checkInteger(name: string, value: number, min: number): number {
  if (!Number.isInteger(value) || value < min || value > MAX_INTEGER) {
    throw new RangeError(`${name}=${value} is not an integer from ${min} to ${MAX_INTEGER}`);
  }
  return value;
}
