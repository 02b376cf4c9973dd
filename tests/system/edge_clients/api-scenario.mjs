// Usage: api-scenario.mjs SCENARIO AUTHORITY_FILE TOKEN_FILE HOST:PORT
// Writes 300 bytes of standard input, acts as in a scenario of check_api.py, and prints the states and the end.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setImmediate } from "node:timers/promises";
import { connect } from "hst-edge-client";

const [scenario, authorityFile, , address] = process.argv.slice(2);
const [orders] = await once(process.stdin, "data");
let tokenRequestCount = 0;

function getLogonToken() {
  if (scenario === "throwing_token_source" && ++tokenRequestCount === 2) {
    throw new Error("the second token request fails");
  }
  return "logon-token";
}

async function decideResume() {
  if (scenario === "throwing_handler") throw new Error("the handler fails");
  if (scenario === "aborting_handler") await session.abort();
  if (scenario === "finishing_handler") await writer.close();
  return !scenario.endsWith("_handler");
}

function handleState(state) {
  process.stdout.write(`${state} `);
  if (scenario === "closing_listener" && state === "reconnecting") void session.close();
}

const session = await connect({
  edges: [`wss://${address}/`],
  logonToken: getLogonToken,
  shouldResume: decideResume,
  onStateChange: handleState,
  tls: { ca: readFileSync(authorityFile) },
});
const writer = session.writable.getWriter();
if (scenario === "queued_write") {
  await Promise.all([writer.write(new Uint8Array()), writer.write(orders), session.close()]);
} else {
  await writer.write(orders);
}
if (scenario === "cancelled_readable") await session.readable.cancel();
const end = await session.closed;
await setImmediate();
process.stdout.write(end.isCompleted ? "completed" : "incomplete");
console.error(`saved_offset=${end.savedOffset} sent_offset=${end.sentOffset}`);
process.exit(1);
