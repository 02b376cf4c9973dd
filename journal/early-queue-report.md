# Report the queue before the reply

## Problem

`large_table.toml` [collapsed](order-path-profile.md#what-stands-in-the-way) after any short backlog. A terminal that sends every 2.5 s learned of the gateway's queue only from its reply.

`hst_load quiet_terminals` reproduces that with a tenth of the terminals and of the CPU: 5,000 terminals, 2,000 orders/s, an RTT below 2 ms and a pause of 100 ms. For each order, the gateway then received 7.6 repetitions,
5.3 status queries and 5.3 PINGs. Those PINGs are not keepalives: each accompanies a query, with which the client asks whether its silent owner has restarted. All three timers derive from the same retransmission timeout of a few milliseconds.

## Decision

When a segment enters the ingress queue and the queue delay exceeds twice the connection's last report by 10 ms, the gateway sends a packet at once. It has the usual QUEUE_DELAY and nothing new, so the change is only in the server.
The client adds twice that delay to its timeout, which postpones repetitions and queries alike. A queue that outgrows the timeout causes a repetition, and that causes the next report.

The client's running timer still expires once. I left that, because the report ends the client's silence, and the repetition starts the next one, which detects a gateway that fails after its report.

## In virtual time

One seed each. The load is `--cpu-factor`; the fault phase lasts 5 s in the first two rows and 8 s in the others. From 14 on, the start of the orders causes a backlog before the pause.

| Factor | p99 in the fault, ms: without, with | p99 in the last second | Datagrams per order in the fault | Goodput in the fault, % |
|---|---|---|---|---|
| 7 | 1,558; 142 | 257; 3.1 | | |
| 10 | 6,091; 242 | 3,449; 4.2 | 20.6; 5.6 | 44; 100 |
| 12 | 8,410; 512 | 3,607; 6.3 | 16.8; 5.5 | 52; 100 |
| 14 | 10,211; 261 | 4,119; 9.7 | 13.0; 4.9 | 60; 101 |
| 17 | 12,396; 2,936 | 6,282; 565 | 12.2; 5.3 | 53; 103 |

Margins of 5, 10 and 25 ms gave the same results up to factor 14. At 17, the margin of 5 ms had a goodput of 83%.

The p99 handoff delay over 12 seeds is unchanged: 16.2 ms in `venue` and 3.5 ms in `venue_loss_1`. The fault phase's latencies in `recovery`, `small_machines`, `slow_source` and `slow_node` are identical too (3 seeds).
The rule therefore seems never to apply in those cases. I assume that their queues are in the socket, the output or the machine, where it cannot help.

## With real processes

Runs without and with the report alternated on a shared host with a load average of 30 to 90, so only the counts compare well. Counts and CPU time include the logons.

| `large_table.toml`, four runs each | Without | With |
|---|---|---|
| Datagrams per order | 12.7, 11.1, 9.4, 10.5 | 8.6, 7.9, 9.7, 7.6 |
| p50, ms | 184, 206, 6.2, 14 | 629, 4.2, 1,426, 1.9 |
| p99, ms | 6,040, 4,161, 1,686, 5,469 | 4,765, 608, 6,342, 146 |
| All nodes' CPU time, us per order | 231, 234, 198, 167 | 216, 238, 193, 194 |

One run with a margin of 50 ms had 8.5 datagrams per order and a p99 of 3,054 ms.

| 25,000 terminals, 10,000 orders/s for 8 s, a pause of 500 ms; three runs each | Without | With |
|---|---|---|
| Datagrams per order | 17.0, 17.3, 17.4 | 14.3, 14.0, 14.6 |
| p99, ms | 625, 625, 680 | 805, 742, 726 |
| All nodes' CPU time, us per order | 395, 482, 470 | 494, 460, 469 |

That gateway recovers either way, and the reports lengthen its backlog: on loopback, a sent packet costs several received ones. The CPU time differs by less than its noise.

| 15,000 terminals, 6,000 orders/s, `limit_cpu` with `load = 0.7`, a pause of 500 ms; load average 94 to 132 | Without | With |
|---|---|---|
| Datagrams per order | 13.9, 17.1, 15.4 | 11.7, 12.9, 13.4 |
| p99, ms | 8,858, 1,695, 5,671 | 831, 4,496, 5,201 |
| All nodes' CPU time, us per order | 393, 357, 364 | 388, 349, 359 |

That limit follows one second's usage, so each run has its own, and the latencies prove nothing. An earlier pair with a pause of 200 ms, on six contended cores, had a p99 of 231 ms without and 2,634 with, and 10.0 and 10.7 datagrams per order.

## What remains

**Two of four `large_table` runs still had a p99 of seconds**, at load averages of 89 and 90. They had few extra datagrams, so I think that the gateway lacked the CPU time for the orders themselves, but I did not trace them.
Quiet terminals have nothing to batch, so only moving or refusing them can end such an overload. Repeat the comparison on a quiet machine, with counts of packets by kind.

Not tried:

- Dropping queued repetitions. A connection's queued packets already share one turn, and the drop would have to trust an unauthenticated header.
- A faster backoff at the client. It would not reach terminals that are already deployed, and would lengthen the recovery from an outage.
- Omitting the status query's PING while loss probes are running, and doubling the query's interval. That would also help while the queue is in the socket.
