# An independent check of the redesign

A tester who wrote none of the changes since 2217f52b recorded real processes under faults, on four cores of a busy machine, and checked the record against the promises.

## Method

Each run had 6 to 26 nodes with the `counter` application, on 2 to 8 failure domains with separate directories. Ten terminals traded on six accounts and on new ones; 40% of the sessions used
2217f52b's `hst connect`, and 6% were killed. An operator moved and disconnected accounts. Consumers restarted from their cursors every few seconds, and new ones started. One fault followed the repair of the previous one.

| Promise | Check |
|---|---|
| The feed has the account's order | An order's reply is its index in the account's feed, for every consumer |
| One owner | No number twice, and the last equals the feed's length |
| P1, P2 | Each connection's records are a prefix of its input, and agree with its offsets and exit status |
| One start and one end | No record outside them. A disconnected terminal has a reply to each saved order |
| Revocation | No reply to a logon or an order that began after `revoke` had succeeded, also from a paused terminal that resumes |
| Overrides and drain marks | After each fault, they are those of the last successful command, or of a later failed one |
| Nothing blocks | Full replication within 60 s of each fault. At the end every account trades, and every cursor catches up |

The first check is now part of the account audit.

## Runs

27 runs had 2,832,731 orders in 28,891 sessions, 435 resumes, 2,173 moves, 566 disconnects, 2,010 consumer restarts, 439 revocations with 9,744 logon attempts, 390 overrides and 158 changes of a drain mark.
No order was lost, repeated or out of order, no end was missing or repeated, and no final offset was unknown.

| Of the 478 faults | Count |
|---|---|
| SIGKILL, SIGTERM | 82, 37 |
| Restart with an empty or old disk | 76, 47 |
| All processes killed at once, or one machine's; on loop devices with the file system shut down unflushed | 60, 5 |
| Pause, repeated short pauses | 34, 19 |
| Cut in both directions or one | 31, 13 |
| Drain | 35 |
| Frozen or full file system | 12, 8 |
| A member's link limited to 20 to 200 kB/s | 7 |
| Three or more nodes killed, or hidden from the clients | 6, 6 |

Among the runs, three had 30% loss, six had retention, two had three shares and a consumer with `--skip-missing`, one had five copies, and nine had faults of controllers: five on SQLite and four on etcd.
Three more runs at 2ffc8665, after all fixes but that of `rebuild`, had 299,226 orders and 34 faults, and no violation.

| Single case | Result |
|---|---|
| A device that completes no write, under the owner or a member | Longest reply 204 ms. With two stuck, no reply until one continued |
| A second node on the port; `io_uring_setup` refused | It exits with status 1; commits use a thread |
| All controllers dead, one and three | Orders, logons, a SIGTERM's handoffs, a failover and a running consumer continue |
| One of three controllers with an empty disk or a copy of any age, 70 times | Active again within 3 s, and no revocation lost |
| One changed bit in `store.db` | Detected |
| Upgrade of a 2217f52b cluster in which one node had missed four commands | Feed, cursor, account states, overrides, marks and revocations are whole. Its consumer and terminal still work |
| The README's commands; 28 variants of the cluster file | They work; 12 give the same result, and 16 an error that names the line or path |
| Failover with a 500 ms timeout, both versions of the terminal | 0.5 to 1.0 s after a kill, a pause or a cut, also after 30% loss. After repeated pauses 1.6 to 1.9 s (2217f52b: 1.6). From an owner that only sends, 3.9 to 4.6 s (3.6 to 3.9) |

## Finds

| Find | In 2217f52b | State |
|---|---|---|
| A client that failed behind its FIN ended as `completed`, a logoff. The Python tests showed it | No | Fixed: [session-end-at-close.md](session-end-at-close.md) |
| A dropped Python writer without unread replies ended as `completed`, 10 of 10 times. The test had covered only unread replies | Yes | Fixed: it sends no FIN |
| One controller with a disk from before the deletion of all three stopped etcd for good, because each bootstrap had the same IDs | No | Fixed: a token for each bootstrap |
| With an old store and no other node connected, a revoked operator certificate could run `rebuild --lost`, and its later commands stayed | An old disk admitted it without any command | Fixed: `rebuild` also needs the controller's status secret. No rotation changes that, so a copy of the whole credentials directory still suffices |
| After a crash and restart, a node outside its groups sends claims into its idle link to the dead process until `liveness_timeout`. One of 60 first logons among 100 nodes waited 11 to 23 s, in each of five runs | Yes, 17 s | Open. A ping that is unanswered for `member_timeout` should open a new link |
| `hst log` once exited with status 1 and named no blocker, on saturated cores with a slow reader | Unknown | Not reproduced in 724 further runs, nor with a slow reader alone |

## Wrong guesses and gaps

- I expected account links and epochs to deadlock a scan. They cannot: each points to an entry that was committed earlier.
- 48 of 1,290 new consumers failed, all in runs with a retention of seconds or megabytes. In the other messages that I read, retention had overtaken them during a fault, as documented. So had one cursor that the recorder left stopped for longer than the retention.
- Account state needs two copies, so the order has no case with one.
- The rules that cut two sets of nodes apart missed the links to the controller, whose sockets have another source address. Only the rules that isolated a controller cut those.
- The load was about 1,000 orders/s. Overload, AF_XDP, revoked terminal certificates and a real power loss were not tested.
