// A terminal for the exchange example. It shows each order's status, and the state of the connection.
import { connect, type ConnectionState, type EdgeSession, type SessionEnd } from "hst-edge-client";

// An order that an outage has delayed for longer is reported as "not placed" instead of being sent.
const MAX_ORDER_AGE_MS = 10_000;

interface Order {
  quantity: number;
  filledQuantity: number;
  endOffset: number;
  filledCell: HTMLElement;
  statusCell: HTMLElement;
}

function getElement<Type extends HTMLElement = HTMLInputElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

function showState(state: ConnectionState): void {
  getElement("state").textContent = getElement("state").dataset.state = state;
  getElement("logon-fields").disabled = state !== "closed";
  getElement("order-fields").disabled = state === "closed";
  const counter = getElement("reconnect-count");
  if (state === "reconnecting") counter.textContent = String(Number(counter.textContent) + 1);
}

function showError(error: unknown): void {
  getElement("message").textContent = error instanceof Error ? error.message : String(error);
}

const orders = new Map<string, Order>();
const reportedEvents = new Set<string>();
// The account's fills can be for orders of an earlier page, so IDs must differ between pages.
let nextOrderId = Date.now();

function handleLine(line: string): void {
  const event = line.replace(/ resent$/, "");
  const [kind = "", id = "", quantity] = event.split(" ");
  const order = orders.get(id);
  if (kind === "error:") return showError(line);
  if (!order || (event !== line && reportedEvents.has(event))) return;
  reportedEvents.add(event);
  if (kind === "fill") {
    order.filledQuantity += Number(quantity);
    order.filledCell.textContent = String(order.filledQuantity);
    order.statusCell.textContent = order.filledQuantity === order.quantity ? "filled" : "partly filled";
  } else {
    order.statusCell.textContent = kind;
  }
}

class Trader {
  readonly #writer: WritableStreamDefaultWriter<Uint8Array>;
  readonly #orders: Order[] = [];

  constructor(private readonly session: EdgeSession) {
    this.#writer = session.writable.getWriter();
  }

  sendOrder(side: string, quantity: number, price: number): void {
    const id = String(nextOrderId++);
    const bytes = new TextEncoder().encode(`${side} ${id} ${quantity} ${price}\n`);
    const row = getElement<HTMLTableSectionElement>("orders").insertRow(0);
    const addCell = (text: string | number): HTMLElement =>
      Object.assign(row.insertCell(), { textContent: String(text) });
    [id, side, quantity, price].forEach(addCell);
    const endOffset = (this.#orders.at(-1)?.endOffset ?? 0) + bytes.length;
    const order = {
      quantity,
      filledQuantity: 0,
      endOffset,
      filledCell: addCell(0),
      statusCell: addCell("sent"),
    };
    orders.set(id, order);
    this.#orders.push(order);
    this.#writer.write(bytes).catch(showError);
  }

  async readReplies(): Promise<void> {
    const decoder = new TextDecoder();
    let partialLine = "";
    const write = (bytes: Uint8Array): void => {
      const lines = (partialLine + decoder.decode(bytes, { stream: true })).split("\n");
      partialLine = lines.pop() ?? "";
      lines.forEach(handleLine);
    };
    await this.session.readable.pipeTo(new WritableStream({ write })).catch(() => undefined);
    this.#showEnd(await this.session.closed);
  }

  #showEnd({ text, savedOffset, sentOffset }: SessionEnd): void {
    getElement("message").textContent = text;
    for (const { endOffset, statusCell } of this.#orders) {
      if (statusCell.textContent !== "sent") continue;
      if (endOffset <= savedOffset) statusCell.textContent = "delivered";
      else statusCell.textContent = endOffset <= sentOffset ? "in doubt" : "not placed";
    }
  }
}

async function runSession(): Promise<void> {
  getElement("message").textContent = "";
  getElement("logon-fields").disabled = true;
  const session = await connect({
    edges: getElement("edges")
      .value.trim()
      .split(/[\s,]+/),
    logonToken: getElement("token").value,
    maxResumeAgeMs: MAX_ORDER_AGE_MS,
    onStateChange: showState,
  });
  const trader = new Trader(session);
  getElement("order").onsubmit = (event) => {
    event.preventDefault();
    const side = (event.submitter as HTMLButtonElement).value;
    trader.sendOrder(side, getElement("quantity").valueAsNumber, getElement("price").valueAsNumber);
  };
  getElement("log-off").onclick = () => session.close().catch(showError);
  await trader.readReplies();
}

getElement("logon").onsubmit = (event) => {
  event.preventDefault();
  runSession().catch((error: unknown) => {
    showState("closed");
    showError(error);
  });
};
