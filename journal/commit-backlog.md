# A slow machine's backlog hid in the commit queue

## Problem

In the [first full-size run](full-size-runs.md), other tenants took 70% of one server machine for half a minute. Plain UDP round trips to it took 100 ms at p50 and 700 ms at p99, but its gateways' orders waited for
up to 35 s, and their handoffs stayed frozen for 15 s. Their event loops ran only a fifth of the time, and the logs showed no overload. That one machine of 160 caused the run's p99 handoff duration of 5.1 s.

`hst_load slow_machine` reproduces it: one gateway's machine has a queue with a cost for each datagram, which is stalled for 70% of the time. Stalls alone, even of 256 ms, cause no backlog. It appears once the
queue's capacity is below the 10,700 datagrams/s that the gateway's load needs.

## Cause

The log's links reduce their window when the RTT rises, so they keep that queue short. The terminals are far below their windows, and keep sending one datagram for each order. The commit traffic gets what is left,
and up to 16 MiB of records wait inside the node. Neither the socket's delay signal nor the clients' RTTs show that wait, so nobody batches.

## Options

The p90 latency of algorithmic orders from 10 to 12 s. The slow gateway has a third of them. One seed each, in virtual time.

| Capacity, datagrams/s | 15,000 | 10,000 | 7,500 |
|---|---|---|---|
| Unchanged | 288 ms | 3,717 ms | 19,712 ms |
| The links never yield: a fixed window of 4 MiB | 320 | 5,866 | 52,537 |
| Senders batch for their RTT's excess over its minimum | 198 | 379 | 5,744 |
| The same for a quarter of that excess | 242 | 906 | 5,792 |
| The server reports half of its commit wait above 100 ms as QUEUE_DELAY | 225 | 508 | 609 |
| Both, with half of the excess | 192 | 422 | 509 |
| **The server reports all of its commit wait above 50 ms** | 214 | 406 | 556 |
| As committed, with a floor for distant members | 222 | 426 | 599 |

**Wrong guess.** We first blamed the links' delay-based window, which can fall to 64 KiB. A fixed window made everything worse: the machine's queue was the limit.

Batching by the RTT helps less than expected, because the links keep the RTT low. It would also delay orders behind other traffic's queues, and needs new terminals. The server's report needs neither.

## Other effects

Two seeds each. `venue` and `machines` gave identical results, because their commits take under 50 ms even at 30% loss.
In `recovery --cpu-spread 0 --network-cost 0.000092`, goodput during the loss rose from 56% to 91%, and recovery fell from over 4 s to 0.1 s.

## What remains

At 30% loss the slow gateway is still overloaded: at 10,000 datagrams/s its p99 handoff duration fell from 10.1 to 3.4 s, and at 7,500 it stayed at 17 to 19 s. The links' one datagram for each order is then
most of the capacity, and retransmissions double it. Only moving the gateway's terminals away, or smaller records, can help there.
