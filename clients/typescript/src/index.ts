// The entry point for browsers.
import { SUBPROTOCOL } from "./edge-connection.js";
import { EdgeSession } from "./edge-session.js";
import type { SessionOptions } from "./types.js";

export type { EdgeSession };
export * from "./types.js";

class BrowserSocket extends WebSocket {
  terminate(): void {
    this.close();
  }
}

/** Logs on. Rejects with a `SessionEndedError` if the logon is refused, or no edge can be reached. */
export function connect(options: SessionOptions): Promise<EdgeSession> {
  return EdgeSession.connect(options, (url) => new BrowserSocket(url, SUBPROTOCOL));
}
