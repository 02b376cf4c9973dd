// The entry point for Node.js.
import type { SecureContextOptions } from "node:tls";
import { WebSocket } from "ws";
import { SUBPROTOCOL } from "./edge-connection.js";
import { EdgeSession } from "./edge-session.js";
import type { SessionOptions } from "./types.js";

export type { EdgeSession };
export * from "./types.js";

export interface NodeSessionOptions extends SessionOptions {
  /** For example `{ ca }`, to trust the edges' authority instead of the platform's. */
  tls?: SecureContextOptions;
}

/** Logs on. Rejects with a `SessionEndedError` if the logon is refused, or no edge can be reached. */
export function connect(options: NodeSessionOptions): Promise<EdgeSession> {
  const socketOptions = { ...options.tls, perMessageDeflate: false };
  return EdgeSession.connect(options, (url) => new WebSocket(url, SUBPROTOCOL, socketOptions));
}
