# Unsaved replies count once for each copy

**Problem.** Four resumable clients that stopped reading took 296 MiB on their gateway and about 130 MiB on each member, at a `max_buffered_bytes` of 256 MiB.
Nothing leaked: the gateway had 64 MiB of unread orders, 64 MiB of replies, and those again in its log's table. But the setting counted no table, and a node holds three. With enough readers, each node could take four times the setting.

| Option | Assessment |
|---|---|
| The table shares the send buffer's bytes | It saves one copy of four, and no member's. Not built |
| Members keep the replies only on disk | A resume would then read the disk, and a pass too. Not built |
| A weight on each resumable send buffer | It misses the rows of failed connections, which stay for `answer_retention`. Not built |
| Each node counts all tables that it holds | It cannot slow another owner's clients, and would throttle its own instead. Not built |
| The owner reserves its table's replies, and the uncommitted ones, once for each member (chosen) | Each node is a member of as many logs as its own has members, so equal settings bound all nodes |

The members used to learn of saved replies only with the next write, or once all were saved. They now also learn when half are. `max_account_buffered_bytes` fell to 64 MiB, so that one account still takes at most a quarter of the default.

| The same four readers, MiB; one run each | Gateway: peak, and anonymous memory afterwards | Members |
|---|---|---|
| Before | 296, 244 | 133 and 120, 88 |
| After | 273, 207 | 118 and 130, 73 |

Four readers barely reach the limit, so the gain is small here. `BuffersAndTheirCopiesStayWithinMaxBufferedBytes` checks the bound itself.

## What stays outside the setting

- About 25 MiB for each process, the [entries in memory](../docs/internals/replication.md#a-commit), and the states of sessions and accounts.
- One write can exceed the limit by its own copies.
- A client that abandons connections holds their replies' share for `answer_retention`, beyond its account's limit. Other connections then get 64 KiB each, and one at a time more.
