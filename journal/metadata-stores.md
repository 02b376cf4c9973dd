# The controller's stores

## Problem

The controller needs durable records behind one compare-and-swap, on one machine without another server, and on three with a failover. The earlier etcd client had two known faults:
every node read the whole directory in one request with a 2 s timeout, which livelocked after a compaction, and idle watches made etcd scan its history every 3 s. It also split a change of more than
127 keys into transactions, so a crash left half of it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Interface | Three asynchronous stores; or three blocking databases and two adapters | The second. `ThreadedStore` and `SimulatedStore` are about 50 lines each, and `hst init` and a node's start call a database directly |
| A timeout of a commit | Transaction IDs, as before; or an idempotent commit | The head is the ID: a repeated commit succeeds while its new head is current. The etcd store reports an unknown outcome, not a conflict, if it has itself repeated the request |
| A consistent paged read | etcd revisions and SQLite transactions across pages; or the head in each page | The head. Only the active controller writes, so its own reads never conflict, and compaction cannot break one |
| Commits above etcd's 128 operations and 1.5 MiB | Raise etcd's limits; a log of deltas with checkpoints; staging | Nested transactions hold 3,840 changes, because etcd counts only along one path. Larger commits stage parts, commit by marking the head, and any reader finishes them. An operator's etcd needs no setting |
| SQLite's journal | WAL; rollback | Rollback. A copy of the one file is then complete, and a damaged WAL silently drops commits. It costs more syncs, which 6 writes/s do not notice |
| Who runs etcd | A systemd unit; a child of the controller | The child. Replacing a member must happen before etcd starts, and it works without systemd. The price is an etcd election when the controller on the leader's machine is killed |
| etcd's authority | The cluster's; a separate one | Separate. etcd admits every certificate of its authority, so any consumer could have written the store |

## Measurements

One client and one etcd 3.4.23 member without TLS on three cores of a shared host, with a load average of about 50. Values have 60 bytes. The range is that of three runs.

| Operation | SQLite | etcd |
|---|---|---|
| Commit of 1 record, p50 of 200 | 1.3-1.6 ms | 1.1-1.5 ms |
| Read of the head, p50 of 200 | 0.03 ms | 0.5-0.7 ms |
| Commit of 640 records | 3.2-4.0 ms | 26-30 ms |
| Commit of 100,000 records | 0.19-0.24 s | 5.5-6.8 s |
| Read of 100,000 records, in pages of 10,000 | 0.07-0.10 s | 1.4-1.7 s |

A takeover reads everything, so with 100,000 entries in etcd that read doubles its duration. A standby that kept a copy and read only the delta would avoid it.

## What went wrong

- `journal_mode = TRUNCATE` needed new blocks for each commit. A node on a full disk could then not record its incarnation, so it never reached the retention that would have freed space. `PERSIST` keeps 32 KiB.
  A start that needs a new page of the database still fails on a full disk.
- I expected to need a counter to detect an etcd member's old disk. etcd panics by itself when the leader's commit index exceeds its log ("tocommit is out of range"), so any exit with a status triggers the replacement,
  if the others have a quorum. If the leader has changed meanwhile, the member catches up under its old ID, and could vote twice in a term. The nodes' views are the defense against that.
- At first every bootstrap had the same cluster and member IDs. An independent test restored one disk from before a rebuild of the cluster: its log joined the new cluster, the logs diverged, nothing exited, and no controller became active again.
  Now the first member chooses a random token. etcd admits no member to a cluster that has never had a quorum, so the others read the token from their names in its member list, which needs no quorum. A check every 3 s replaces a member of another cluster.
- etcd refuses a removal until the others have been connected for 5 s, so a replacement right after a start takes that long.
