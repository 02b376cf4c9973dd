// Usage: pipe.js AUTHORITY_FILE TOKEN_FILE HOST:PORT...
// Copies standard input to a session, and the session to standard output.
import { readFile } from "node:fs/promises";
import { connect, type SessionEnd, SessionEndedError } from "hst-edge-client";

const [authorityFile = "", tokenFile = "", ...addresses] = process.argv.slice(2);

async function copyInput(writable: WritableStream<Uint8Array>): Promise<void> {
  const writer = writable.getWriter();
  for await (const bytes of process.stdin) await writer.write(bytes as Buffer);
  await writer.close();
}

let end: SessionEnd;
try {
  const session = await connect({
    edges: addresses.map((address) => `wss://${address}/`),
    logonToken: () => readFile(tokenFile, "utf8"),
    maxResumeAgeMs: 60_000,
    tls: { ca: await readFile(authorityFile) },
  });
  copyInput(session.writable).catch(() => session.abort());
  await session.readable.pipeTo(
    new WritableStream({
      write: (bytes) => new Promise((resolve) => process.stdout.write(bytes, () => resolve())),
    }),
  );
  end = await session.closed;
} catch (error) {
  if (!(error instanceof SessionEndedError)) throw error;
  end = error.end;
}
if (!end.isCompleted)
  console.error(`${end.text}\nsaved_offset=${end.savedOffset} sent_offset=${end.sentOffset}`);
process.exit(end.isCompleted ? 0 : 1);
