# How a drain mark reaches the nodes

**Problem.** A drain should start within milliseconds, at the requested rate, on a cluster that may have a shared file, etcd or neither.

| Option | Assessment (reasoned, not measured) |
|---|---|
| Nodes only watch the store | Needs a shared file system or etcd, and cannot report progress |
| inotify for the file | Misses writes on network file systems; the default of 128 instances per user is below the node count of one test machine |
| `hst ctl` only tells the nodes | A restarted node forgets that it is drained |
| Each node saves what it is told | A delayed request can overwrite a newer state in a shared file |

**Choice.** `hst ctl` is the only writer. It saves the change and also sends it to every node, which applies it in memory. Nodes poll
the file twice a second or watch etcd, on a separate thread.

The order matters. A node that sees its own mark starts an unpaced drain, so the controller sends the drain request first and saves
the marks after the first replies. Before the request, each node receives the marks of the others in the same drain, so that it does
not offer them connections.

**etcd.** A watch resumes from its last revision after a clean end or 30 s of silence. After any other failure (refused connection,
compaction, lost leader, a revision below the last one seen) the node reads a new snapshot. The membership is one key: with one key per
node, publishing 1,000 nodes takes eight transactions, and accounts would be placed on the partial lists in between.

**What failed.** The first test against a real etcd ended with SIGPIPE, because cpp-httplib writes through OpenSSL, which does not use
`MSG_NOSIGNAL`. The client now ignores that signal.

**A restart without a shared file.** A drained node forgot its mark when it restarted, and accepted connections again. Each node now
saves what it is told in a file of its own, which avoids the overwrite in the table's last row. At startup the newer of that file and
the directory file wins. Saving the directory's content beside it and comparing that was rejected: a drain and an undrain while the
node is down leave the content equal. A thread writes the file, because a drain tells every node at once and a sync would delay their orders.

**A crash after the reply.** The node acknowledged a change before that thread had written it. With 2,000 overrides, SIGKILL after the
acknowledgement lost the change in 10 of 10 runs, and `hst ctl` also exited with status 0 when a node's write failed. The acknowledgement now
follows the sync. Delaying the only reply would have made a sync above the 2 s reply timeout look like an unreachable node, which does not
fail a command. The node therefore replies at once with a progress message, which older controllers accept too, and reports a failure after
10 s, so that a hung disk cannot hang the command. With the file's `rename` delayed by 4 s and 15 s, `ctl drain` exited after 4.1 s with status
0 and after 10.1 s with status 1. Twelve consecutive echoes took at most 39 ms meanwhile, and 41 ms before the change (one run each, delivery log off).
