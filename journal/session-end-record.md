# A session's end travels to its account

## Problem

Cancel on disconnect is to be a message from the trader's account to its books. The handler that would send it, `Session::handle_deactivation()`, was unfit:

- After `close()` it ran at the connection's end, up to 90 s later.
- It never ran after a gateway's crash.
- The account travelled to the ended session and back, which stalled the other sessions, and a stopping node waited only 1 s for that.
- `EventRouter`, `EndedSessions`, `Shutdown` and `SessionCloser` each decided a part of an end.

## Options

| Option | Result, by reasoning |
|---|---|
| The account's owner ends a session that has been absent for a timeout | Needs no protocol between logs, but gives a second end beside the feed's, with another time and cause. A logoff whose hint is lost in a crash becomes a disconnect. The timer restarts at each move |
| Only a new handler on `Account`; `handle_deactivation()` runs at once, with whatever is there | The shortest code. But a program of the last release cancels on `kTimedOut` in `handle_deactivation()`, and would silently never see it |
| Send the end as a message between accounts | The sender would be a log, not an account, and a sealed log has no outbox that can commit |
| The end stays in its row with the session's state until the account's owner confirms it (chosen) | One path for every cause. The old handler keeps its meaning, on a restored object |

`Account::handle_session_end()` exists because a session that cannot resume has no state in the log. Logging one for each turn would cost every such order a record.

The price: `src` and `include` grew by about 270 lines, although `EndedSessions`, the account's rollback, the urgent release, the return deadlines and the drain's wait are gone.
The growth is the delivery after a crash, which did not exist. The second option above would have been shorter.

## Wrong first guesses

- **Bind the early application to the connection's row, like a turn.** A client's fence often follows its close, and would then fence the account and fail its other sessions. The stage makes the binding unnecessary.
- **Open a session when it meets its account.** A paused node can do that after the end was confirmed elsewhere, and the entry leaks. `MutantOpenOutsideTurn` shows it. Only a turn opens one now.
- **Confirm a notice for an unknown session at once.** A fenced owner may only lack it. It commits an empty record first.
- **Join a running search for the account.** Its answer "does not exist" may precede the account's creation. Each end restarts the search.

## A logoff that the gateway never reads

The record alone does not fix its cause, because only the terminal knows it. Its fence now carries the reason code (CLOSE_QUERY), and the members keep that in memory.
A separate datagram beside the fence would miss both members in 9% of the logoffs at 30% loss. Committing the code with the fence would also survive a member's restart, and is the next step.

## Checks

`model/session_ends`: no violation in 136,634 and 5,088,147 states, and a counterexample for each of 6 mutants. The first 100 seeds of the `accounts` suite had 812 final calls on the session's own object and 164 on a restored one.

## Not done

- **A close of a frozen session** is still lost if the source crashes or stays cut off. In both tests the source has no log and reaches no other node, so no record can help. `Account::end_session()` is the durable close.
- A handler that crashes its process is repeated on each next owner. The suspension of messages does not count ends.
- A session that `hst ctl disconnect` closes while it waits for `handle_writable()` now ends after those replies, because that handler can change the account. Its end in the feed can thus be up to `liveness_timeout` later.
- The members repeat the ends of fenced rows after a seal, because such a row takes no confirmation. That costs one search for each.
