import type { SessionProtocol } from "./session-protocol.js";

/** Lets the streams and the connection of a session wait for changes of its protocol state. */
export class SessionMonitor {
  readonly #listeners = new Set<() => void>();
  #isNotificationQueued = false;

  constructor(readonly protocol: SessionProtocol) {}

  /** Returns a function that removes `listener`. */
  addListener(listener: () => void): () => void {
    this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  }

  /** The listeners run in a microtask, once for all changes until then. */
  notifyChange(): void {
    if (this.#isNotificationQueued) return;
    this.#isNotificationQueued = true;
    queueMicrotask(() => {
      this.#isNotificationQueued = false;
      for (const listener of this.#listeners) listener();
    });
  }

  endSession(code: number, text: string): void {
    this.protocol.endSession(code, text);
    this.notifyChange();
  }

  /** Resolves when `condition` holds, the session has ended, or `timeoutMs` has passed. */
  async waitUntil(condition: () => boolean, timeoutMs?: number): Promise<void> {
    const isDone = (): boolean => this.protocol.end !== undefined || condition();
    if (isDone()) return;
    await new Promise<void>((resolve) => {
      const stopWaiting = (): void => {
        clearTimeout(timer);
        removeListener();
        resolve();
      };
      const timer = timeoutMs === undefined ? undefined : setTimeout(stopWaiting, timeoutMs);
      const removeListener = this.addListener(() => {
        if (isDone()) stopWaiting();
      });
    });
  }
}
