# The edge's clients and their conformance test

## Problem

Most terminals are Java or browser programs. Each client must keep the stream's promise by itself, and a third party must be able to check another one.

## Choices

Only the chosen options were built. [The independent test](edge-independent-test.md) has their timing, and the faults that it found in their APIs.

| Question | Chosen | Rejected |
|---|---|---|
| Default after a failure | Resume only if no byte is unsaved | Always resending: a stale order is placed unless the user thinks of it. Never resuming: every lost TCP connection would end an idle session |
| Unread bytes at a resume | The client presents the offset that the application has read, and skips what the edge repeats | Presenting all that has arrived: each reconnect would acknowledge unread fills, and add a window of memory |
| Age of unsaved bytes | The greater of the monotonic and the wall clock's differences | One clock: the first can stop while a laptop sleeps, and the second can step back |
| A declined resume | CLOSE with `timeout` | `shutting_down`: the exchange takes that for a logoff, and would not cancel the orders |
| Java's API | Blocking streams, and two threads | NIO with `SSLEngine`: more code than the rest of the client, for a program with one session |
| Transport in Node.js | WebSocket through `ws` | Plain TLS: a second path that browsers would not exercise |
| Conformance test | Scripted edges in Python that run any program which copies bytes | A real cluster: it cannot lose an ACCEPT or send a wrong offset on request. Separate tests use one |

## Does the conformance test notice?

Six deliberate defects in the TypeScript client each failed at least one of the 23 cases: no rewind to the final offset, repeated unread bytes, no repeated FINISH, an ignored window,
an ACK beyond the new connection's offset, and no check of the certificate. The fifth first crashed the harness instead of failing its case.
