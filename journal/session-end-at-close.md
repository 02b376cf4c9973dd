# A session ends in the turn that closes it

## Problem

A gateway wrote a logout and called `close()` after 2 s of silence. With a dead terminal, the feed had the `session_end` after 89 s instead of 2 s, and cancel on disconnect waited for it.
The session's end was the connection's end. The connection waited for the acknowledgement of the logout, timed out after 30 s, and then waited 60 s for a resume.

## Options

| Option | Result |
|---|---|
| Abort instead of close | A live terminal loses the logout at any packet loss |
| Call `Endpoint::end_session()` after `close()`, as a stopping node does | It ends the ownership, so the output survives no handoff or resume. It also misses output that is still queued in the session |
| A shorter timeout for a closing connection | Still a wait, and it cuts off slow readers |
| Commit the session's end in the closing turn, and let the connection continue without a session | Chosen |

`SessionRunner::record_end()` covers `close()`, an exception, the output limit, and a disconnect or revocation. A rejected logon does the same.

It first also covered a session that had finished after the client's FIN. That was wrong, and the Python tests showed it: a dropped writer sends a FIN and then a close without a reason,
so a crashed trader ended as `completed`, which the exchange example takes for a logoff. `completed` waits for the connection again.

## Why it is safe

- The end and a checkpoint with `has_ended` are in one batch. An empty output record precedes the end, so if the checkpoint fails, no resume starts from an earlier state.
- `account_reader` finds no account in such a state, so a later owner opens no session, and ends none.
- The row outlives a later handoff, because the previous owner's group may still ask whether the session arrived.

No Spin model changed: the end is appended by the running owner and voided by a preceding fence, as before.

## Toward one committed record

The end of a session is now separate from the end of its connection. [session-end-record.md](session-end-record.md) took the first of these remaining steps:

- `handle_deactivation()` still runs at the connection's end, up to 90 s later with a dead terminal, and with the connection's cause. The account's owner should apply the end record instead, which removes `EndedSessions`.
- `SessionCloser::expire_resumes()` exists only so that `EndedSessions` learns that such a connection can no longer resume. It can go with it.
- `Endpoint::end_session()`, which only a stopping node calls, also forbids a resume. Merge it with `record_session_end()` then.
- A close of a frozen session is recorded by the next owner's first turn, so it is still lost with that request.
