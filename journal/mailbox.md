# The mailbox

## Problem

The exchange example needed 140 lines, a timer and the `Endpoint`'s offsets to keep fills for an offline trader, and had no drop copy. It saved all unsent fills with each order.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What happens at the bound | Drop the oldest entry and report a gap; refuse the new one | Refuse. A fill cannot be replaced, and the application can reject orders early or remove a subscriber |
| Who creates a subscriber | The first `subscribe()`; the account | The account. Otherwise a drop copy that logs on first releases entries that the trader never gets, and a terminal can invent names |
| Where a new logon continues | At the transport's acknowledgement; at a number from the terminal | Both. Only the second is exact, so the first marks what may be repeated |
| Two sessions with one name | Share the entries; the later one takes over | It takes over, and the earlier one is closed, so that it does not wait for entries in silence |
| Where the position is | In the session's state; in the account | In the account. The turn that writes an entry binds both rows, so it needs no rule for resumes |
| When acknowledgements are read | A turn for each; with the next turn, or after 100 ms | The latter. A turn for each would add a commit to each entry |

The offsets of sent entries are not saved. After a move, one offset covers all unacknowledged entries, which can only mark more of them as possible duplicates.

## Cost

A turn logs its own entries and positions, and delivery does not call `save_state()`. `LoggedBytesPerTurnDoNotGrowWithTheBacklog` compares the bytes of 500 turns without a backlog and with 20,000 entries.
The checkpoint is still one record with the whole mailbox, once the changes have outgrown the last one. That is constant per turn on average, but one turn copies up to the bound. A mailbox of many MiB should get the passes that the message counters have.
