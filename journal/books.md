# Books in scenarios, and the exchange on messages

## Problem

[Messages](messages-between-accounts.md) had no user with real terminals, and no check outside the simulator. The exchange example had its own link, mailbox and journal.

## Decisions

| Question | Chosen | Rejected, without a build |
|---|---|---|
| Which book gets an order | A connection's orders go to all books in turn | One book for each account: it batches well, and hides the cost of many books. A hash: the history would need a digest, which cannot say what is wrong or excuse orders in flight |
| Where a fill waits for earlier ones | In the trader's `IncrementalAccount`. The scenario does not use the mailbox, so its figures lack that cost | In the session, whose whole state is logged in each turn: quadratic during a book's failover |
| What P8 is checked against | The terminals' sequence numbers in the logs, and an order number that the application counts | Only the messages' sequence numbers, which are the system's own claim |
| The outside engine's state | The book's feed. The session's first line says how many reports the book has sent | Numbered reports and deduplication: a logon ends the earlier session, so the count is final |
| A trader's full mailbox | New orders are rejected, and fills never | Throwing, which returns the fill to the book |

## Measurements

`hst run scenarios/books.toml` on an idle 32-core EPYC, logs on one disk, 100,000 orders/s. The latency is from an order to its reply. No run had a violation.

| Gateways | Books | Runs | p50 (ms) | p99 (ms) | Nodes' cores |
|---|---|---|---|---|---|
| 24 | 0 | 1 of 5 s | 3.7 | 10.0 | 10.8 |
| 24 | 4 | 1 of 5 s | 23.9 | 65.8 | 14.9 |
| 24 | 16 | 3 of 8 s | 20.4 to 22.9 | 48.0 to 55.3 | 16.3 to 16.4 |
| 24 | 64 | 1 of 5 s | 27.0 | 88.6 | 16.1 |
| 24, a later commit, 3 stolen cores | 16 | 1 of 6 s | 33.2 | 85.5 | 15.0 |
| 24, that commit, logs in `/dev/shm` | 16 | 3 of 6 s | 5.5 to 6.5 | 12.1, 15.8, 16.2 | 17.3 to 17.7 |
| 12 | 16 | 1 of 5 s | 19.7 | 71.8 | 11.2 |
| 12, and 4 for the books | 16 | 1 of 5 s | 16.2 | 75.5 | 12.8 |

The target of 15 ms is missed. An order has three commits in sequence and waits for its connection's earlier orders, so it sees the slowest of 16 books. With books, the loops compute for 41% of the time instead of 21%, wait for a core for 15% instead of 5%,
and a probe's sync has a p99 of 6 ms instead of 1.7. The profile is flat, and the scenario's own code is under 1% of it. With the logs in memory the p99 is near the target, so the shared disk causes most of the miss.

`book_loss.toml`, at 10,000 orders/s, has a p50 of 6.3 ms and a p99 of 9.4 before its fault. After the kill, the highest latency was 507 to 528 ms in three runs, with a timeout of 500 ms.
`book_fan_in.toml` has one run of each size, with 3,000 terminals. One book takes 40,000 orders/s from 24 gateways, at a p99 of 17 ms. From 100 gateways, with the logs in memory, only 31,400/s are answered, at a p99 of 4 s;
I did not find out whether the book's node is the limit or its share of the cores. With 600, the nodes saturate the machine's disk, with a median sync of 41 ms.

## What went wrong

- **Healthy accounts were suspended.** The exchange's test destroyed a gateway every 1 to 2 s, and in 5 of 8 runs a trader stopped getting fills. The three logs that I read had a suspension, although each owner had committed messages. An owner counted as failed for 3 s after its first message; now it does for 200 ms. A wait of 4 s between the test's crashes hid this briefly, and is removed.
- A returned fill has no good answer. The example sends it again, in a loop and possibly out of order.
- On a starved machine two runs stalled. The likely cause is the example's limit of 1,000 open orders, which its trader ignored. With a trader that keeps it, ten starved runs passed.
- Nothing tells a session that its account has handled a message, or that `get_send_capacity()` has grown. The scenario wakes its sessions through the `Server`, and both programs retry on a timer.
