# Implementing the log group

[replication-design.md](replication-design.md) chose the protocol. This entry has the decisions below that level.

## No Raft library

Debian 12's only Raft library for C or C++ is libraft 0.15, which dqlite also uses. It was judged from its header; no prototype was
built. Its I/O, time and randomness are behind a table of functions and it has pre-vote, so it could run in the simulator. It does
not fit otherwise:

| Need | libraft 0.15 |
|---|---|
| No disk call on the event loop | `set_term` and `set_vote` have no completion callback |
| An old or empty disk is harmless | A server is a `raft_id` with a trusted disk, and the quorum rule cannot be replaced |
| An election within 50 ms, and no idle cost | One election timeout and periodic heartbeats for each group; no call starts an election |
| The owner leads without a working disk | A candidate stores its own term and vote |

The roles that it would replace (`leader`, `candidate`, `follower`, `pre_vote`, `consensus`) are about a seventh of `src/replication`.

## Decisions

| Problem | Chosen | Rejected, by reasoning |
|---|---|---|
| A batch or snapshot above the message size | The link fragments messages, so every APPEND reaches the sender's last entry and replaces a suffix atomically | Several entries for one batch: the table, the feed and elections would all have to know partial batches |
| A slow disk | The replica stays in memory and is written when the sync queue has capacity | A window at the leader: it does not bound a disk that serves several groups and generations |
| Confirming that an owner is silent | A third of the client's `failover_timeout`, on a clock that omits the member's own pauses | One constant: it is too long for 100 ms, or turns a 50 ms stall into a failover for a client that would wait 1 s |
| A live owner finds its log sealed | A new incarnation | Reopening the log: the store cannot tell which prepared handoff targets got their tickets before the seal |
| The next generation's snapshot | Each member computes it when it applies CLOSE | Sending it first: a second phase, and a transfer to members that do not change |

## Measurements

All are in the simulator's virtual time, so they include no CPU cost. The client RTT is 30 ms and the server RTT 0.3 ms.

The failover delay of one connection with `failover_timeout` 100 ms, whose owner is killed, over 200 seeds:

| Loss between servers | 500 orders/s: p50 | p99 | 50 orders/s: p50 | p99 |
|---|---|---|---|---|
| 0 | 225 ms | 225 ms | 232 ms | 233 ms |
| 5% | 225 ms | 231 ms | 232 ms | 239 ms |
| 30% | 225 ms | 233 ms | 233 ms | 240 ms |

The client's handshake did not overlap the fence yet, so this is the timeout and four client RTTs. The election is off that path.

| Interval between orders | Datagrams per order to each member | From each member |
|---|---|---|
| 0.3 ms | 1.14 | 1.14 |
| 2 ms | 1.63 | 2.00 |
| 20 ms | 3.10 | 3.10 |

At low rates the additional ones are the peer link's own ACKs and the commit index.

An upload on a 1 Gbit/s access link, with every byte in the log; one copy gave 910 and 857 Mbit/s:

| Server links | Syncs of up to 0.2 ms | Syncs of 5 ms |
|---|---|---|
| 10 Gbit/s, 8 MiB queue | 911 Mbit/s | 900 Mbit/s |
| 1 Gbit/s, 1 MiB queue | 805 Mbit/s | 611 Mbit/s |

A link without spare capacity probably cannot make up for the pause at each CLOSE; that was not isolated. On 10 Gbit/s links with a
1 MiB queue the rate held, but the peer link sent 1.3 to 1.8 times the payload.

## Bugs and wrong guesses

| Found by | Fault | Fix |
|---|---|---|
| Random test | A member that missed the commit of CLOSE skipped to the next generation and discarded its undecided entries. They can be the only copy of committed records: offsets stayed exact, but the records had a gap | `CommitHistory` |
| Random test | A follower refused pre-votes for as long as its former candidate was alive, which blocked elections that need all members | A pre-vote names the highest known term |
| Scripted test | When both members left and the owner died, they kept the snapshot but asked only the owner, for 2 s | They probe the owner, and then ask the new members |
| Review | A limit of one voter with a relayed copy, meant to stop a very old disk, blocked recovery after a power loss | It applies only after tombstones were evicted |
| Review | A shorter adopted log left the stale entries on disk under the new term | Recovery drops them |
| Review | A planned stop within 30 s of another node's crash left that node's log without a quorum | The members seal it first |
| Simulator | A member with syncs near `member_timeout` was replaced and selected again every 3 s | It counts as draining for a minute |

Five planted bugs each failed `tests/replication`: a majority of any processes, an acknowledgement before the sync, ignoring
uncommitted fences when appending a batch, ignoring the commit history, and replacing an activated successor.
