import { IncomingStream } from "./incoming-stream.js";
import {
  CloseFlag,
  Code,
  encodeFields,
  type FieldReader,
  frameMessage,
  MessageType,
  ProtocolError,
  u16,
  u32,
  u64,
  VERSION,
} from "./messages.js";
import { OutgoingStream } from "./outgoing-stream.js";
import type { Settings } from "./settings.js";
import type { SessionEnd } from "./types.js";

export interface GoAway {
  code: number;
  retryDelayMs: number;
  text: string;
}

/** A terminal's side of the edge protocol, without I/O, timers or a clock. */
export class SessionProtocol {
  readonly outgoing = new OutgoingStream();
  readonly incoming: IncomingStream;
  phase: "disconnected" | "logging_on" | "deciding" | "open" | "ended" = "disconnected";
  end: SessionEnd | undefined;
  /** The message that has ended the current connection. */
  goAway: GoAway | undefined;
  #output: Uint8Array[] = [];
  #resumeToken: Uint8Array | undefined;
  #isAckRequested = false;
  #closeReason: { code: number; text: string } | undefined;
  #isCloseSent = false;

  constructor(private readonly settings: Settings) {
    this.incoming = new IncomingStream(settings.bufferSize);
  }

  get isConnected(): boolean {
    return this.phase !== "disconnected" && this.phase !== "ended";
  }

  get isClosing(): boolean {
    return this.#closeReason !== undefined;
  }

  get wasAccepted(): boolean {
    return this.#resumeToken !== undefined;
  }

  startLogon(logonToken: Uint8Array): void {
    if (this.end) return;
    this.phase = "logging_on";
    this.#isCloseSent = false;
    this.#output = frameMessage(
      MessageType.Logon,
      u16(VERSION),
      u16(logonToken.length),
      u32(this.settings.bufferSize),
      u32(this.settings.maxResumeAgeMs),
      u64(this.outgoing.savedOffset),
      u64(this.incoming.startConnection()),
      this.settings.logonParameters,
      logonToken,
      this.#resumeToken ?? new Uint8Array(),
    );
  }

  handleDisconnect(reason: string): void {
    this.goAway = undefined;
    if (this.#resumeToken?.length === 0) {
      this.endSession(Code.NotResumable, `${reason}, and the cluster keeps no logs`);
    } else if (!this.end) {
      this.phase = "disconnected";
    }
  }

  handleMessage(type: number, body: FieldReader): void {
    try {
      this.#dispatchMessage(type, body);
    } catch (error) {
      if (!(error instanceof ProtocolError)) throw error;
      this.endSession(Code.ProtocolViolation, error.message);
    }
  }

  decideResume(shouldResume: boolean): void {
    if (this.phase !== "deciding") return;
    this.phase = "open";
    // Declining is no logoff, so a venue that cancels on disconnect still does.
    if (!shouldResume) this.requestClose(Code.Timeout, "the application has declined to resume");
    if (!this.#closeReason) this.#queueMessage(MessageType.Continue);
  }

  requestPing(): void {
    this.#queueMessage(MessageType.Ping);
  }

  requestAck(): void {
    this.#isAckRequested = true;
  }

  requestClose(code: number, text: string): void {
    this.#closeReason ??= { code, text };
    if (this.phase === "deciding") this.phase = "open";
  }

  endSession(code: number, text: string, isCompleted = false): void {
    const { savedOffset, sentOffset } = this.outgoing;
    this.phase = "ended";
    this.end ??= { isCompleted, code, text, savedOffset, sentOffset };
  }

  /** Returns the bytes to send now, which may be none. */
  pollOutput(): Uint8Array {
    if (this.phase === "open" && !this.#isCloseSent) {
      if (this.#closeReason) {
        const { code, text } = this.#closeReason;
        const receivedOffset = u64(this.incoming.acknowledgeReadBytes());
        const textBytes = new TextEncoder().encode(text);
        this.#queueMessage(MessageType.Close, u16(code), u16(0), u64(0), receivedOffset, textBytes);
        this.#isCloseSent = true;
      } else {
        this.outgoing.pollMessages(this.#output);
        this.#isAckRequested ||= this.incoming.isAckUrgent;
        this.#isAckRequested ||= this.incoming.hasPendingAck && this.#output.length > 0;
      }
    }
    if (this.#isAckRequested && (this.phase === "open" || this.phase === "deciding") && !this.#isCloseSent) {
      this.#queueMessage(MessageType.Ack, u64(this.incoming.acknowledgeReadBytes()));
      this.#isAckRequested = false;
    }
    return encodeFields(this.#output.splice(0));
  }

  #queueMessage(type: number, ...body: Uint8Array[]): void {
    this.#output.push(...frameMessage(type, ...body));
  }

  #dispatchMessage(type: number, body: FieldReader): void {
    if (this.phase === "logging_on" && (type === MessageType.Data || type === MessageType.Token)) {
      throw new ProtocolError(`a message of type=${type} precedes ACCEPT`);
    }
    switch (type) {
      case MessageType.Accept:
        return this.#handleAccept(body);
      case MessageType.Data:
        return this.incoming.handleData(body.readRest());
      case MessageType.Ack:
        return this.outgoing.handleAck(body.readInteger(8));
      case MessageType.Ping:
        return this.requestAck();
      case MessageType.Finish:
        this.incoming.isFinished = true;
        return;
      case MessageType.Token:
        this.#resumeToken = body.readRest().slice();
        return;
      case MessageType.GoAway:
        this.goAway = { code: body.readInteger(2), retryDelayMs: body.readInteger(4), text: body.readText() };
        this.phase = "disconnected";
        return;
      case MessageType.Close:
        return this.#handleClose(body);
    }
  }

  #handleAccept(body: FieldReader): void {
    if (this.phase !== "logging_on") throw new ProtocolError("a connection has a second ACCEPT");
    this.outgoing.handleFinalOffset(body.readInteger(8));
    this.outgoing.window = body.readInteger(4);
    this.phase = this.wasAccepted && !this.#closeReason ? "deciding" : "open";
    this.#resumeToken = body.readRest().slice();
  }

  #handleClose(body: FieldReader): void {
    const { incoming, outgoing } = this;
    const code = body.readInteger(2);
    const flags = body.readInteger(2);
    const isFinal = (flags & CloseFlag.Final) !== 0;
    if (isFinal) outgoing.handleFinalOffset(body.readInteger(8));
    else outgoing.handleAck(body.readInteger(8));
    body.readInteger(8);
    // If the connection fails just before the edge's CLOSE, only the final offset shows the completion.
    const isDelivered = isFinal && incoming.isFinished && outgoing.isDelivered;
    this.endSession(code, body.readText(), (flags & CloseFlag.Completed) !== 0 || isDelivered);
  }
}
