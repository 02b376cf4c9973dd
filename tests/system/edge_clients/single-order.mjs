// Usage: single-order.mjs RETRY_TIMEOUT_MS MAX_RESUME_AGE_MS AUTHORITY_FILE TOKEN_FILE HOST:PORT
// Writes standard input without a resume handler, and closes the session at the end of the input.
import { readFileSync } from "node:fs";
import { connect } from "hst-edge-client";

const [retryTimeoutMs, maxResumeAgeMs, authorityFile, tokenFile, address] = process.argv.slice(2);
try {
  const session = await connect({
    edges: [`wss://${address}/`],
    logonToken: readFileSync(tokenFile, "utf8"),
    retryTimeoutMs: Number(retryTimeoutMs),
    maxResumeAgeMs: maxResumeAgeMs === "default" ? undefined : Number(maxResumeAgeMs),
    tls: { ca: readFileSync(authorityFile) },
  });
  const writer = session.writable.getWriter();
  for await (const bytes of process.stdin) await writer.write(bytes);
  await session.close();
} catch (error) {
  console.error(`saved_offset=${error.end.savedOffset} sent_offset=${error.end.sentOffset}`);
  process.exitCode = 1; // The process must exit by itself, without a timer or socket of the session.
}
