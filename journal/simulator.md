# Reaching every handoff transition in simulation

## Problem

The three handoff state machines have 50 transitions. Some states last one function call unless a buffer is full, so a
fault at a random time does not hit them. `hst_sim --coverage` lists the transitions that no seed took.

## Options

Each row adds to the previous one. All rows already inject faults at state transitions.

| Fault mix | Seeds | Missing transitions |
|---|---|---|
| Network, host and disk faults with the default liveness timeout | 2,000 | 8 |
| Short liveness timeouts on some hosts, application calls before `advance_time`, faults focused on one state | 10,000 | 4 |
| The focused state is prolonged: late answers, a late freeze, 1.6 MB written after `FreezeRequested` | 10,000 | 1 |
| A fault right after `start_handoff`, and a 20 Mbit/s server link for large transfers | 10,000 | 0; the rarest was taken once |
| Pauses that last exactly one host's liveness timeout | 10,000 | 0; the rarest was taken 3 times |

Wrong guesses:

- Application calls before `advance_time` were expected to reach the aborts out of `transferring`, and reached none. That
  state needs more than 1 MiB of backlog on the bulk lane in order to last.
- Faults at transitions seemed to cover every state, but no transition enters the initial states `offering` and `offered`.

## Which failures a fault justifies

The checker began by accepting no abnormal ending without a crash or a long outage. Each failing class was then traced.

| Failing class | Finding |
|---|---|
| A healthy client ended with `kOwnerLost` (21 of 10,000 seeds) | Bug: a status reply overtook a lost CLOSE. |
| No progress (7 of 60,000) | Bug: `peek` was empty while `HandoffFinished` was queued behind `Readable`, and no second `Readable` followed. Only an application that never polls shows it. |
| `write` returned `kFrozen` after an abort (4 of 60,000) | Bug: the liveness timeout ended a source in `transferring`. |
| A thin stream sent at 125% of a full link (scripted) | Bug: bytes in flight counted no headers. |
| `kFenced` or `kHandedOffUnconfirmed` after the client's `abort` | The checker was wrong: a client that has given up sends no COMMIT. |
| `kHandedOffUnconfirmed` after a rebinding or after completion | Accepted: the client's one reply was lost. The source waits for its liveness timeout, which can delay a drain. |
| An unknown final offset after a failed sync | Accepted: recovery cannot tell a lost write from a restored file. |

## Choice

All the mixes stay, and a seed costs about 5 ms of CPU. Accepted endings are listed per cause, because accepting any failure
in a run with faults would have hidden the first bug.

"Counting expiry as a vote" survived 100,000 seeds of the current fault mix: it needs both servers to miss the client's commit for a whole
liveness timeout. A scripted case catches it.

## What only long sweeps found

No seed gave a wrong byte or offset. About one in 100,000 ended a connection that should have survived.

| Finding | Change |
|---|---|
| After a rebinding and a 14 s pause, burst loss defeated path validation for 15 s | Two responses to each challenge |
| A client closed during a cut, stopped repeating CLOSE after 3 s, and its NAT blocked the server's pings | CLOSE repeats while the record lingers |
| A target handed the connection on and crashed before its confirmation reached the source | The checker was wrong: "unconfirmed" is the true outcome |

## Failures in 50,000 seeds of the server and calls suites

| Seed | Cause | Fixed in |
|---|---|---|
| 1015574 | A drain's result omitted a connection that the node's shutdown had closed | The server |
| 1016828 | A drain's result counted the moves of a drain mark that was 34 s old | The server: each request counts for itself |
| 1001360 | `logon_timeout` ran while the node's own log was stalled | The server |
| 1008527 | A frozen source's `finish()` arrived after the target had handed the connection on | The transport passes it on, for as long as the record lingers |
| 1004282, later | A drain that could never finish counted each new copy of a short generation as progress | The server: the missing copies must become fewer |
| 1041250 | The result was right. The checker looked for the ID of the terminal's later logon | The checker, which now has each session's ID |
| 1040437 | A random `poll_transmit()` followed `close()` without `advance_time()` after a pause | The random caller, which had done that only for its own `close()` |
