import { Code, MessageParser } from "./messages.js";
import type { SessionMonitor } from "./session-monitor.js";
import type { GoAway } from "./session-protocol.js";

export const SUBPROTOCOL = "hst.1";
const ACK_DELAY_MS = 500;
const CHECKS_PER_TIMEOUT = 8;

/** The part of a WebSocket that browsers and the `ws` package share. */
export interface EdgeSocket {
  binaryType: string;
  addEventListener(type: "open" | "close", listener: () => void): void;
  addEventListener(type: "error", listener: (event: object) => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(bytes: Uint8Array): void;
  /** Releases the connection without waiting for the edge, where the platform can. */
  terminate(): void;
}

/** Carries a session over `socket`. Resolves with the cause when the connection or the session has ended. */
export function runConnection(
  socket: EdgeSocket,
  monitor: SessionMonitor,
  logonToken: Uint8Array,
  timeoutMs: number,
): Promise<GoAway> {
  const { protocol } = monitor;
  const parser = new MessageParser();
  let state: "connecting" | "open" | "closed" = "connecting";
  let silentIntervalCount = 0;
  let ackTimer: ReturnType<typeof setTimeout> | undefined;

  return new Promise((resolve) => {
    function closeConnection(text: string): void {
      if (state === "closed") return;
      state = "closed";
      clearInterval(silenceTimer);
      clearTimeout(ackTimer);
      removeListener();
      socket.terminate();
      resolve(protocol.goAway ?? { code: Code.Timeout, retryDelayMs: 0, text });
    }

    function sendOutput(): void {
      if (protocol.end || protocol.goAway) return closeConnection("the session has ended");
      if (state !== "open") return;
      const output = protocol.pollOutput();
      if (output.length > 0) socket.send(output);
      if (!protocol.incoming.hasPendingAck) return;
      ackTimer ??= setTimeout(() => {
        ackTimer = undefined;
        if (protocol.incoming.hasPendingAck) protocol.requestAck();
        sendOutput();
      }, ACK_DELAY_MS);
    }

    // It counts intervals instead of reading a clock, so that a suspended page first reads its pending input.
    function checkSilence(): void {
      if (++silentIntervalCount > CHECKS_PER_TIMEOUT)
        return closeConnection(`the edge was silent for ${timeoutMs} ms`);
      if (silentIntervalCount === CHECKS_PER_TIMEOUT / 2 && state === "open") protocol.requestPing();
      sendOutput();
    }

    const silenceTimer = setInterval(checkSilence, timeoutMs / CHECKS_PER_TIMEOUT);
    const removeListener = monitor.addListener(sendOutput);
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () => {
      if (state === "closed") return;
      state = "open";
      silentIntervalCount = 0;
      protocol.startLogon(logonToken);
      sendOutput();
    });
    socket.addEventListener("message", ({ data }) => {
      if (state === "closed") return;
      if (!(data instanceof ArrayBuffer)) {
        return monitor.endSession(Code.ProtocolViolation, "the edge has sent a text message");
      }
      silentIntervalCount = 0;
      for (const [type, body] of parser.parseMessages(new Uint8Array(data))) {
        if (!protocol.isConnected) break;
        protocol.handleMessage(type, body);
      }
      monitor.notifyChange();
    });
    // A browser hides the cause of an error from the page.
    socket.addEventListener("error", (event) =>
      closeConnection("message" in event ? String(event.message) : "the WebSocket has failed"),
    );
    socket.addEventListener("close", () => closeConnection("the edge has closed the connection"));
  });
}
