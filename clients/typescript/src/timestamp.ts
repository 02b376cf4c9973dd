/** The monotonic clock can stop while the machine sleeps, and the wall clock can step back, so an age uses both. */
export interface Timestamp {
  monotonicMs: number;
  wallMs: number;
}

export function readClocks(): Timestamp {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

export function measureElapsedMs(start: Timestamp, end: Timestamp): number {
  return Math.max(end.monotonicMs - start.monotonicMs, end.wallMs - start.wallMs);
}
