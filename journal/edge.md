# The edge

**Problem.** Browsers, and terminals whose network blocks UDP, need TCP. A session must survive the loss of the process that ends that TCP
connection, with an exact final offset. All figures are from a virtual machine with a load average of 40 to 130, mostly from single runs.

## Library

| Candidate | Result |
|---|---|
| OpenSSL with wslay | Debian has no static wslay, and it has no HTTP parser |
| libwebsockets | It has a static library, but its own event loop and TLS handling. Not measured |
| OpenSSL with Boost.Beast (chosen) | Headers only, and it runs on a stream of ours. One file includes it, and compiles in 21 s. An idle WebSocket session takes 17.9 KiB |

In Boost 1.81, `asio::any_completion_handler` recursed without end as that stream's handler, so it is a `std::function`.

## Takeover

A resume token can be several handoffs old, because no handoff waits for a terminal. The [takeover](../docs/internals/protocol.md#takeovers)
follows the successors that the logs record, and commits a record that denies the earlier edge's resumes. The alternatives were reasoned, not built:

| Alternative | Why not |
|---|---|
| A handoff waits until the terminal has the next token | A slow terminal would stall drains |
| The new edge asks the old one | That one is dead or paused |
| Each log stores its successor's status key | It adds a secret to every handoff's record. The successor's group can derive it |

Spin checks 472,803 states of `model/takeover`, and finds a counterexample for each of six mutants. With four edges and five ownerships, the search was stopped after 27 million states.

With one copy, a node that lacks a log answers "unknown" at once, and the first version took its own such answer for the successor's. A token then did not survive a handoff.

## Loss of an edge

1,000 terminals resume at one other edge, on four cores with the cluster and the generator.

| Version | Delay p50 | p99 |
|---|---|---|
| Three full handshakes for each terminal | 45 s | 57 s |
| Reused connections to admission nodes, a borrowed pre-shared key, and no handshake for a socket that its terminal has closed | 4.5 s | 8.9 s |
| TLS groups X25519 and P-256 only | 0.71 s | 1.9 s |

The first version collapsed: terminals timed out in the backlog, and their handshakes were still computed. The last factor was no design flaw. This machine's `openssl.cnf`
prefers P-384, which costs 3 to 4 ms. The target of the timeout plus 1 s thus holds only up to about 500 terminals for each surviving edge.

## Capacity

The target is 20,000 connections and 25,000 orders/s on one core. The descriptor limit allowed 19,900.

| Connections | Orders/s | Cores | Order p50 | Over UDP |
|---|---|---|---|---|
| 19,900 | 25,000 | 0.99 | 190 ms | 2.3 ms |
| 19,900, with ACKs delayed by 1 s | 25,000 | 0.79 | 1,270 ms | 12 ms |
| 1,000, with ACKs delayed by 1 s | 25,000 | 0.61 to 0.92 | 7 to 82 ms | 3.6 ms |

The target is not met. The added 0.3 ms could not be measured: at 2,500 orders/s, three alternating runs gave 14 to 21 ms through the edge, and 15 to 22 ms without it.

At 6,000 connections and 7,500 orders/s, the kernel takes 56% of the edge's time, HST 24% and OpenSSL 14%. No function of HST has more than 1.4%. On loopback, the
kernel's share includes the receiver's side of each packet, and waking it.

A terminal's ACK after 100 ms made 2.5 reads for each write. A limit of 1 s lets most ACKs wait for the next order, and gave 1.3. **It saved no measurable CPU time**: 0.58 cores before, and 0.62 after.
Not tried: io_uring for the TCP sockets, and kernel TLS.
