# The order of an account's records in the feed

## Problem

An account places an order in one session, moves, and cancels it in the next. The feed returned the cancel first in 10 of 20 tries.
Only a connection's activation linked two logs, and two sessions share no connection.

## Options

| Option | Cost | Result |
|---|---|---|
| Merge the logs by commit time | None | Wrong: nodes share no clock |
| The consumer keeps a sequence number for each account | The cursor grows with the accounts, and a new consumer does not know the first number | Rejected without a build |
| The account's activation names the committed position of the previous owner's log | One link for each move, in fields that the record already had | Chosen. The grant already carried that position |
| Also an account epoch in each record's payload | 3 to 5 bytes for each record below 2^24 changes of ownership, only with account state | Chosen, for the case below |

The link points only to a committed position, so the feed cannot deadlock. Registry partitions get no link, because they have no records.

The link alone is not enough. Retention by size removes a busy node's prefix, with its link, while a quiet node still has the account's earlier records.
A skip does the same. The consumer already scans the backlog then, and orders each connection by offsets. An account now takes part as one more stream, whose ID is
the hash of its name and whose offset is the epoch. The cursor's format is unchanged.

I first wanted to take the epoch from the state record that precedes each turn's delivery record, which costs no byte. Compaction removes that record, and a backlog is mostly compacted.
The node removes the epoch from the payload that it sends, and puts it in the reply's extension, because a consumer of an earlier release would read the prefix as an empty account.

## Results

| Check | Before | After |
|---|---|---|
| Real processes, cancels before their order | 10 of 20 | 0 of 20 |
| `hst_sim --suite accounts` with only the new check, seeds 1 to 100 | 0 failed | |
| The same with a phase of consecutive sessions that the consumer reads as a backlog | 35 of 60 seeds failed without the link | 0 of 300 |
| `AccountOrderTest`, with the link but without the epoch | An expired link and a returning node each reorder | Pass |

The second row was a wrong guess: the simulator's terminals overlapped and its consumer kept up, so the check alone found nothing.

## What remains

- Records that an earlier release wrote have neither link nor epoch, and keep the order of each connection only.
- `replay_cluster_logs()` returns one log after another. A caller sorts by `LogPayload::account_epoch`.
- Session events of different sessions are not ordered with each other. They will be once the account's owner applies each end.
- Messages between accounts need nothing more if each handled message is a record with the account's name and epoch.
