# What a node does at its limits

Each problem below came from comparing the manual with the code or from using the commands as the manual describes. Most are no speed trade-off, so their options have no timings.

## The log's size

`log_retention_size` was documented as unlimited, but an unset value fell back to the library's 4 GiB. At an ordinary gateway's 3,333 orders/s of
about 160 bytes that is an estimated two hours, not the documented 24. The log is the record of placed orders, so this lost data under defaults.

| Option | Consequence |
|---|---|
| Document 4 GiB | Still deletes orders without the operator's decision |
| No size limit | A full disk fails a commit, which ends every connection of the gateway |
| No size limit, and the node drains itself below four free segments | Chosen: nothing is deleted and nobody is disconnected while another gateway has space |

The drain does not end by itself, because the returning load would start the next one. The test fills a 20 MiB tmpfs under a running gateway.

## `max_connections`

The endpoint ignores handshakes at this limit, and the operator's connection is an ordinary one, so `hst ctl` could not have drained a full gateway. The endpoint
cannot recognize the operator before the handshake. The node therefore gives the endpoint 64 more slots and applies the limit to terminals itself. A refused terminal now gets a reason instead of a timeout, at the cost of one handshake.

## A gateway that only the client cannot reach

The source judged a target by its peer link. With a one-way cut from one gateway to the clients, every retry chose that gateway again, and its accounts
could not log on. A retry now prefers any other gateway. Marking the gateway unavailable for all connections was rejected: a silent client causes the same abort, and would divert everyone else.

## SIGTERM while no gateway answers

A node closed its connections 5 s after SIGTERM if no gateway was available, although they survive an outage of 20 s and a disconnect can cancel resting orders.

| Option | Consequence |
|---|---|
| Wait 30 s while the directory has another gateway without a drain mark | Gateways that stop together wait for each other in vain |
| An exiting gateway tells its peers not to wait for it | It cannot know whether it will be restarted, and `systemctl restart` returns before a node is ready |
| Wait 30 s, but not for a gateway that has refused with `the node is shutting down` during this shutdown | Chosen. It needs no new message |

With default settings, three gateways and `hst connect` clients on loopback, one run each:

| Case | Before | After |
|---|---|---|
| SIGTERM while the other two gateways are paused for 20 s | Its 4 clients are disconnected | None is; status 0 after 20.1 s |
| SIGTERM to all nodes together, 12 clients | 5.0 s | 5.0 s |
| The same with one client: the idle gateways exit before they are asked | 5.0 s | 30.0 s |
| SIGTERM to one node after another, 12 clients | 5.6 s | 30.6 s |
| Ctrl-C of `hst up`, which sends SIGINT as the scenario runner does | Under 0.1 s | Under 0.1 s |

The two slower cases are the cost. They need connected terminals, and the node cannot tell them from the first.

## A stalled client at `max_buffered_bytes`

At the limit, one receive buffer is exempt, so that partial orders cannot deadlock. A client that stopped one byte before the end of a 1 MiB order kept that
exemption, and another client's order was still unanswered after 60 s (with a limit of 256 KiB). A client that sends without reading keeps it too.

| Option | Consequence (reasoned; only the last was built) |
|---|---|
| Pass the exemption on after a timeout | Each stalled client keeps up to 16 MiB beyond the limit, which then limits nothing |
| Several exemptions | The clients that filled the budget by not reading take them all |
| Discard the partial order | Its packets are SACKed, so the client would not resend them without a protocol change |
| Move the stalled connection | Needs a gateway with free memory, and spreads the problem to it |
| The library aborts the exempt connection | It cannot tell a stalled client from an application that has paused reading |
| The gateway aborts it after it has blocked another order for `liveness_timeout` without delivering one | Chosen: memory stays bounded, and only the client that stalls is disconnected |

A shorter timeout would disconnect a client during an outage that it is promised to survive. Clients that do not read and block only each other stay connected.
The wait is still long, and repeats if another stalled client gets the exemption next. A client that keeps a backlog but does deliver orders keeps the exemption.

## A stalled log reader

A full stderr pipe blocked the event loop, and every connection timed out. An asynchronous logger would add a thread and could write after the last
line of `hst connect`, which must hold the offsets. `O_NONBLOCK` would change the descriptor for every process that shares it. The logger instead polls
stderr before each line and counts the line as suppressed if it is not writable. Processes that share one pipe can still race for its last page.

## Memory after a burst

glibc kept freed heap, so a node's resident memory rose in steps. The node now calls `malloc_trim`, at first once a minute. After 200 logons and a 4 MiB echo, one call took the
admission node from 9,652 to 2,720 KiB and the gateway from 6,496 to 5,996 KiB; both start at about 2,000 (one run). The first interval was 10 s. A separate program with a 60 MB heap in
4,000 free fragments then showed 20 ms of CPU for the first call and 5 ms for each later one, during which a node would answer no order.

With one minute, the third audit saw resident memory alternate by 1.5 MiB on a gateway and by 8 MiB on an admission node. The interval is now 5,000 times the CPU time of the
previous call, between 2 s and one minute: a small heap is trimmed often, and a large one about as seldom as before.
It later became the cheaper of the last two calls ([idle-memory.md](idle-memory.md)).

## Whether the tests can fail

One build had seven planted defects: no reserved slots, any certificate accepted as the operator's, each of the two drain periods after SIGTERM removed, and raised
buffer, handshake and application-state limits. Each of the seven tests aimed at them failed.

## A wrong guess in a test

A test gave the gateway a 50 kB send buffer and waited until a terminal that did not read held 2 MiB. It timed out, correctly: only consumed bytes leave the sender's
buffer, so unread bytes never exceed it. The same rule means that a reader of whole messages needs the sender's buffer to hold one message.
