# Ending a session that nobody owns

**Problem.** When a gateway and its terminal both died, nothing reported the session's end, so its orders were never cancelled. The end must come once,
never for a session that continues elsewhere, and members of the previous release must keep working in the same groups.

| Option | Result, by reasoning |
|---|---|
| The consumer infers the end from the seal | It needs every open session in its cursor, and cannot know whether a resume will follow |
| The seal ends all open sessions | Wrong for a session that has just been handed off, or resumes a moment later |
| A new END command in the old log | Older members cannot apply it, and it needs its own rule against a concurrent resume |
| A member resumes the session without a client (kept) | No new entry. The successor rule already allows only one activation, so it excludes both a second end and a later resume |

## What the log had to learn

- **The account.** A row had none, and only resumable rows had state. A session record now follows each activation. It is the last record of its batch,
  because an older member stops decoding there. The snapshot carries the sessions as one ended row, which an older member accepts. That member would copy the row
  into later snapshots unchanged, so the row names its position and a stale one is ignored.
- **The handoff's target.** Only the client knew it. The source records it when the target accepts, which overlaps the client's round trip.
- **That the target has committed.** A target without a resumable client confirmed before its activation was committed, so its crash left no log with the session. It now confirms after that commit. Orders do not wait for it.

## Wrong first guesses

- SUCCESSOR_QUERY looked reusable, but it fences. A source that dies just after a handoff would have had its healthy successor fenced a minute later.
- A resume can follow a completed connection whose last acknowledgement was lost. It would have ended the session twice, so the grant says that the session has ended.
- The owner was to fence and resume its own timed-out sessions. A fenced row makes it decode every batch for five minutes, and a venue always has one. It appends the end directly instead.
