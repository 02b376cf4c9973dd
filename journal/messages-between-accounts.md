# Messages between accounts

## Problem

Every matching engine read every order from the feed, two consumers saw different orders, and fills had no way back. Over half of the exchange example was a link, a mailbox and a journal.
One of a venue's 64 books takes 31,000 orders/s from 600 nodes, and has exchanged messages with 400,000 accounts.

## Decisions

| Question | Chosen | Rejected, without a build |
|---|---|---|
| Where the counters are | In the account's row | A log for each pair of nodes: a second consensus, and it does not follow a move |
| How a failure returns | As an ordinary message in the other direction | A verdict in the receipt: the receiver must keep each verdict until the sender has committed it, which is an outbox again |
| An unknown receiver | Nothing is transmitted until the sender's row records that the receiver exists | Asking the registry at the return, however linearizably. A paused owner can learn of the new account and transmit what its successor has returned. `MutantTransmitBeforeOpeningCommits` has the trace. The rule costs one commit for a node's first message to a receiver |
| Receipts | One for each batch, delayed by up to 50 ms, and recorded with the next change | One for each message, with a commit: a fourth and a fifth commit for each order |
| Repetition | Only after a rejection, a gap in the receipts or a new route | A timer, which gives an overloaded book more load |
| The checkpoint of 400,000 counters | A pass, and one record that removes the row's prefix | A whole checkpoint: megabytes in one batch, every few seconds. A row for each part: they would have to move together |
| Who takes a silent owner's account | A member, by an ordinary claim at itself | The sender: 600 nodes would compete for the book |
| How a book exists | The application lists it, and the registry creates it during a search | A claim from each node at its start: they take the account from each other |
| Suspension | An owner counts as failed until it has lasted for 200 ms after its first message | "No message has committed": other senders' messages commit before the fatal one arrives, so it would end every node in turn |
| The feed | A delivery record in the account's row, with connection 0 | A pseudo connection for each pair: a fence voids records by their row. The account epoch already orders them, so cursors are unchanged |

I wrote the code before the model, against the plan, and measured afterwards instead of first. The model found no defect in the rules.

## Measurements

`bench/message_capacity.py`, with three copies unless stated. Each row is one run, and the time is from a trader's turn to its fill's turn, without terminals. *Busy* is a 32-core machine with a load of 60 to 180 from other work.

| Machine | Books, gateways, traders | Orders/s | p50, p99 in ms | A book's CPU time for each order |
|---|---|---|---|---|
| Quiet, logs on disk | 16, 8, 20,000 | 100,000 for 20 s | 7.1, 20.5 | 84 us, at 6,250 orders/s each |
| Quiet, logs in memory | The same | The same | 1.5, 3.2 | 126 us: faster commits make smaller batches |
| Busy, logs in memory | 1, 4, 100,000 | 20,000 for 8 s | 3.5, 12.7 | 27 us |
| Busy, logs in memory | 1, 16, 400,000 | 40,000 for 20 s | 555, 5,580; every sent order was filled | 21 us |
| Busy, one copy in memory | 1, 600, 6,000 | 40,000 offered, about 23,000 filled | Seconds, and growing | About 44 us for each filled order |
| Busy, logs in memory; SIGKILL of the book's node | 1, 4, 2,000 | 3,000 | The longest took 1,339 | |
| The same with SIGTERM | 1, 4, 2,000 | 3,000 | The longest took 71 | |
| The same | 1, 4, 200,000 | 12,000 | The longest took 1,047 | |

**One book with 600 senders is not shown to reach 40,000 orders/s.** 600 nodes beside other work left the book half a core to one. Its profile there is flat but for the kernel's wake-ups of the receiving processes, about a quarter, which separate machines would not charge to it.
A further run at 20,000 orders/s did worse: the book got a fifth of a core, and the gateways sent 7 datagrams for each order. I believe that their searches swept the cluster, because with one copy no member answers for a starved owner, but I did not trace it.

## What went wrong

- **A B-tree for the counters**, chosen so that a pass could use sorted names, took 26% of a book's samples with 40,000 senders. An append-only table with a hash index takes 4% with 100,000, and a pass walks it by index.
- **Searches collapsed.** 17 nodes that each created 25,000 accounts at once never finished: each search repeats its queries and widens after 5 s, so the answering nodes stayed saturated. A node now runs 256 searches, and queues the rest. A book would have met the same after the loss of many gateways.
- **Healthy accounts were suspended.** An owner first had to last for 3 s, so three unrelated kills, 1 to 2 s apart, suspended a trader in the exchange's test. With 200 ms, a fatal message that arrives later than that costs one more node.
- **The simulator missed a mutation.** It finds a transmission before the commit at seed 43 and an accepted gap at seed 15, but not a receipt for a void batch in 400 seeds, because a fenced node rarely still commits. `ReceiverTest` covers that.
- With the pass's limits set to 0 accounts and 4 bytes, 400 seeds passed. The suite as committed has too few accounts for a pass, which `LedgerTest` and `MessageTest` cover.

## For the next engineer

- A large row still moves at the cutover. Copy the row's blocks to the claimant at the invitation, log them there as a row that is not activated, and grant only the suffix. The prefix removal must wait meanwhile.
- The members adopt a dead owner's account only when someone asks for it, or at the seal. A flag in the row for a non-empty outbox would let them take such accounts after `member_timeout`, but receipts would then have to be recorded promptly.
- An exception reloads the whole account. Restoring only the application's object from the owner's own table would keep the ledger, the routes and the row.
- Measure one book with 600 senders on separate machines. If its datagrams are the limit, try a delayed transport ACK that leaves with the fill, and then relays that merge the batches of a rack.
