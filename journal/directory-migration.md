# Migrating the directory

## Problem

Before the controller, the directory had no single copy. `hst ctl` wrote a file on its own machine or etcd, and sent each command to the nodes that it reached. Each node saved what its machine's file lacked,
in one of three formats, and combined both at its start by about ten rules. On separate machines, the only copy of a revocation can be on one node.

## Options

| Option | Why not |
|---|---|
| `hst init` reads the files on its machine | Loses what only other machines have |
| The operator collects all views first | One more step on 120 machines, and nothing notices a missing one |
| Each node adds its entries when it first registers | A stale node undoes later commands, unless the store keeps a timestamp for each entry |
| All nodes send their views, and a majority decides | Loses a `move` that most nodes missed, which the old nodes spread by its timestamp |
| **All nodes send views with timestamps and known removals, and one function merges them** | Chosen |

A node that knows nothing of a key does not vote on it. The latest timestamp wins, and then the majority of the nodes that know the key. Where nothing shows a removal, the entry stays:
a revocation or a drain mark that returns is visible and takes one command, and a lost one is silent.

At first every node sent its view. With 20 nodes and 100,000 entries on three cores, the controller's peak was 359 MB and `hst up` took 20 s, which extrapolates to 9 GB for 640 nodes.
Nodes now present a digest, and the controller asks one node for each: 103 MB and 11 s, in one run each.

## Checks

- The reader of a view and a file is 20 lines, where the old code kept state between reads. Before that code was deleted, both ran on 300,000 random states (commands, absences, older copies of the file and edits), and gave the same directory in all.
  Reading the draft had shown one difference, which would have dropped a kept revocation after the file's deletion.
- `tests/fixtures` has clusters of all four releases. A copy of a crashed cluster with one copy makes `hst log` exit with status 1 after printing every record, in 2217f52b too, because a copied file cannot show where its log ended.
- With real programs of 9cff477, e07677a, 2aa85e4 and 2217f52b, 24 traders crossed the stop with one new logon each and no lost or repeated byte.

## Limits

- A view travels as one message of at most 64 MiB, and each distinct view is sent once.
- A node that was declared lost adds only its revocations when it returns.
- The first design refused such a node for good if the store and all other disks were empty, because the new cluster had another ID. A cluster that is created without some nodes now gets its ID when all have registered.
- A node reads its old view before its log shows whose directory it is. A directory of e07677a or earlier has no `owner-*` file, so another cluster's entries can be imported from it before the node refuses to start.
