# An independent test of the edge and its clients

The tester wrote none of the edge or the clients. The machine's load average was 50 to 135 on 32 cores throughout, and the test had four of them.

## Method

A terminal in Python was written from the protocol page, which had everything that it needed. The first example of `docs/guides/edge.md` worked, after a wait for `ready` that the page now mentions.
Each run had 2 admission nodes, 3 gateways, 3 edges and 24 terminals in a network namespace, with `liveness_timeout` 8 s and `resume_timeout` 15 s.

- A terminal cut its TCP connection at random at 11 steps: inside and after LOGON, before and after ACCEPT, and after CONTINUE, DATA, FINISH and CLOSE in either direction.
- At 60% of the resumes before FINISH it dropped its unsaved bytes, and continued with others. It also kept earlier connections open, and sent DATA on them after the next ACCEPT.
- Edges and gateways were killed, stopped with SIGTERM, paused for 1 to 4 s, and cut off in one direction for 1 to 5 s. Gateways were drained, and accounts moved.
  One run also killed and cut off an admission node, and killed the controller.
- Afterwards each session was compared with `hst log --events --hex`: the bytes, each ACK and final offset, one `session_end`, and its cause.
  With `counter`, each reply had to be the account's number of lines in the feed.

| Runs | Application | Sessions | Resumes | With other bytes | DATA on earlier connections | Wrong bytes, offsets or counts | Unexpected `owner_lost` |
|---|---|---|---|---|---|---|---|
| 3, before the fixes | `echo` | 1,122 | 1,198 | 64 | 317 | 0 | 11 |
| 2, after | `echo` | 779 | 1,596 | 121 | 354 | 0 | 5 |
| 3, after | `counter` | 2,002 | 3,027 | 153 | 771 | 0 | 1 |

Five of the last six were examined. Each had its gateway killed within a second of its CLOSE or completion, so that no owner read the end. `owner_lost` is then true, and the protocol page now says so.

## Findings in the edge

1. **A logoff ended as `owner_lost`, after `resume_timeout`.** CLOSE directly after CONTINUE aborted a resume that no gateway had seen yet. It needed no fault.
   A declined resume ended the same way if the owner had failed during the decision.
2. **The age limit did not apply after CONTINUE.** With a limit of 0 or 200 ms, and the owner killed during the decision, the edge resumed a second time and placed the order 1.2 s later.

Both have one fix: the edge holds the terminal's bytes until a gateway has resumed. The resume can then be repeated or closed without delivering any, and the age is checked at its end.
The first order after a resume thereby waits for one more round trip to the gateway. Sending GO_AWAY at the first failed resume would avoid that, but a terminal could then meet the same refusing member on every attempt; this was not tried.
`edge_continuation_test` has three cases, and all fail without the fix.

The age limit bounds only what is sent again. A paused edge or gateway that continues before any resume delivers what it has, and nothing bounds that age.

## Findings in the clients

They came from reading the code. None lost or repeated a byte silently. `check_api.py` has a case for each.

| Client | Fault |
|---|---|
| Both | One exception of the token's source during a reconnect ended the session, with bytes in doubt |
| Both | An exception of the resume handler ended the session without CLOSE |
| Both | A declined resume reported the state `open`, and `isCompleted` could be true although FINISH had never been sent |
| Java | Callbacks ran on the session's thread, so `close()` or `abort()` in one stalled for `retryTimeout`, and an exception of the listener ended the session |
| Java | An interrupted `close()` left the session running |
| TypeScript | `close()` did not wait for writes in the stream's queue, and a cancelled `readable` blocked the gateway's output for good |

## Guards

| Input | Result |
|---|---|
| 43 altered resume tokens; another account's; a wrong logon token; an outdated token, also after three handoffs | Refused, and the session continued |
| An account that was revoked or disconnected before the resume, or revoked during the decision | No byte was delivered. A revoked account gets no final offset |
| Offsets beyond the streams | CLOSE |
| 5 wrong origins, a wrong subprotocol, a request of 3 MB, a text frame, a frame of 1 TiB, and 6 malformed inputs | Refused within 30 ms |
| No TLS, no LOGON, one byte each 0.3 s, 500,000 PINGs | Closed after 10 to 11 s. The edge had 23 MB |
| 26,000 resumes at one edge | Descriptors were constant. Memory grew by 4 KB for each resume, which first looked like a leak, and levelled off at 89 MB after about 3 minutes. What holds it was not identified |

## Timing

Each program copied standard input through `echo`: sequential 100-byte messages, then 32 MiB. The three alternated, three times at each load, and the whole cluster shared the four cores.
These figures mostly measure the wait for a core; only the ratio of about 2 in the bulk rate was stable.

| Program | Round trip, p50 in ms, load 50 | Load 100 to 130 | MiB/s, load 50 | Load 100 to 130 |
|---|---|---|---|---|
| `hst connect` | 1.5, 1.3, 2.5 | 4.1, 10.9, 2.2 | 53, 46, 48 | 24, 22, 25 |
| Java | 2.3, 2.0, 5.4 | 11.0, 14.0, 4.5 | 23, 29, 18 | 13, 11, 13 |
| Node.js | 1.7, 3.2, 17.8 | 7.5, 10.6, 7.6 | 27, 24, 12 | 18, 15, 18 |

## Not tested

The plain mode, a cluster with one copy, and the rotation of token keys. All runs preceded the switch of the logs to the journal.
