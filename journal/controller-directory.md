# One record of the directory

**Problem.** Each node merged the directory from a file or etcd, operators' messages, its own saved changes and a poll of other nodes.
A machine that returned with an old disk admitted a revoked account for up to 30 s while all other nodes ran, because a node with any saved list served at once.
Every change also rewrote and compared the whole directory on every node. docs/internals/controller.md has the rules that replace this. The entries directory.md and revocation.md describe the old design.

## Choices

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Source of deltas | An index by commit number, with deleted keys kept | A bounded log in memory: after each restart of the controller, every node that lags would need all records. The price is one empty record for each account that ever had an entry |
| Rebuild | Merge record by record, by origin, whenever a node presents an unknown version | The plan's "newest complete view, once all nodes answer". After an undetected rollback there are two branches and no newest view, and one dead machine would keep every node from starting. A confirmed revocation is in every current view, so two witnesses suffice for the directory. They do not for logs (controller-model.md) |
| Who creates a store | `hst init` marks a new one. A controller without a store waits for every node | Only `hst init`: it cannot reach an etcd that is not running, and operators copy only the credentials |
| Finding the active controller | A link to each. Standbys say nothing until they have a term | Trying them in turn: a takeover would cost a link timeout and 640 handshakes |
| A node's disk | The controller's SQLite store, a second time | An append-only file: another format, with its own compaction |
| A node whose disk fails or hangs | Acts after 1 s, and confirms as unsaved | Strict "sync before acting": the node that most needs a drain would ignore its mark, and keep serving a revoked account |
| Start of a drain | Nodes hold the request until one commit marks them all | Marks first: a burst without the policy. The policy in the record: a restart would reuse a stale one |
| `move` | Confirmations say who has the account | Asking all gateways: `status`, which does, takes 0.6 s in handshakes |
| `ready` | After the fresh read, or after 1 s of waiting | Only after the read: a script that starts nodes in turn would wait forever for the second failure domain. `/readyz` tells whether a node serves |
| Members | Only `hst ctl publish` | Following the controller's cluster file: an old disk brings an old file |

## Measurements

One machine with 32 cores that other builds shared, files in tmpfs (so syncs are free), idle nodes, 160 failure domains, times of whole `hst ctl` processes. "Started" is the last node's `node started` line, and
"can commit" the first `status` with a quorum for every log.

| 40 + 600 nodes | Load average | Started, s | Can commit, s | CPU-s until then | `move`, s | `revoke`, s | SIGKILL of the controller to a confirmed `revoke`, s |
|---|---|---|---|---|---|---|---|
| SQLite | 88 | 2.6 | 3.9 | 79 | 0.09-0.10 | 0.10 | 1.8 (restart) |
| Three controllers, etcd | 119 | 2.7 | 4.7 | 83 | 0.09-0.10 | 0.08-0.10 | 1.8 (takeover) |
| 2217f52b | 347 | 9.4 | 17.0 | 232 | 0.82-1.06 | 0.77-0.86 | |
| SQLite | 337 | 9.9 | 13.7 | 111 | 0.25-0.46 | 0.26-0.45 | 2.8 |
| 2217f52b | 316 | 11.9 | 37.4 | 293 | 2.2-4.0 | 1.4-3.5 | |
| SQLite | 299 | 13.8 | 18.4 | 115 | 0.19-0.28 | 0.18-0.30 | 3.4 |

The last four ran in turn; that is two pairs, not three. The target of 5 s was met only on the quieter host, where the release was not run. The start's CPU time also includes other changes since the release.
The controller used 1.3 to 2.2 CPU-seconds for a start, and 15 millicores when idle.

| 6 nodes, 100,000 overrides and 100,000 revocations | `move`, s | `revoke`, s |
|---|---|---|
| 2217f52b | 5.4-5.9 | 6.4-8.6 |
| Controller | 0.08 | 0.08-0.12, and no node logged a stall |

A node with an empty disk spends about 0.6 CPU-seconds on those 200,000 records before it serves. 640 nodes with that directory were not run.

## What failed

- **Snapshots replaced the view.** After a rebuild every running node would have compared or applied all records in one step. The store has every key of a merged view, so nothing needs replacing, and a node now drops known records page by page.
- **A lost unrevoke lifted a later revocation,** if both branches had revoked the account and two views were merged in turn. The Spin model found it; 10,000 seeds had not, because the suite promises only confirmed revocations after a rollback.
- **Standbys could depose each other forever** if a load took longer than the takeover timeout, and **a controller that reached only its store stayed active.** Both were found by reading, and have tests.
- **`rebuild --lost` on empty disks chose a new cluster ID,** which rejected the node that returned with the only copy. The system tests found it.
- **In a run on several hosts,** each host commits the marks of a drain. With `restart_after`, a late host could mark a restarted node again, so there each marks only its own nodes.
  A host that lags still sees the mark before its request, and drains with the default policy until then.

## Does the simulator notice?

| Deliberate defect | Failed seeds of 1,000 |
|---|---|
| One witness domain | 145 |
| No rebuild | 552 |
| Publishing before the commit | 535 |
| Confirming an unsaved version | 1 |
| An empty disk counts as a witness | 0; a scripted test fails |
| No comparison of the head at a fresh read | 0; a scripted test fails |

The suite's nodes have no `Server`, and the `server`, `accounts` and `lifecycle` suites get their deltas from the rig. Only scenarios/controller_failures.toml and the system tests run orders beside a controller.

## For the records of logs

- `get_sole_reader()` decides which view has a key. Logs need a set of readers, an index by reader in `Publisher`, and a `due_handles_` entry for each reader; today only shared commits wake subscribers.
- One merge makes every version of that term count as included, so other nodes' private records are not recovered. `has_old_disk` can be lost that way, and nothing uses it yet. Merge each node whose term `is_rebuilt`.
- `ViewSaver` applies unsaved updates. A vote or a release of a copy must wait for `is_saved`.
- Deleted keys are kept, which does not suit spans. Purge them below a horizon, and make a view from before it start empty.
- "A drain leaves a valid group" is still checked in `hst ctl`, before and after the commit, and a removal needs only the mark. Both belong in `apply_request()` once records name the voters.
- A change of `nodes/` still makes a node check all its sessions, and one command with very many entries is applied in one step.
- A controller trusts any member's view. Signing each record with a key of the controllers would stop a stolen node key from forging a rollback.
- The controller has no metrics, and `status` still contacts every node.
