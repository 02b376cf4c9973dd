# Costs that grew with the cluster

At 2217f52b the drain [collapsed at full size](full-size-baseline.md), although every test passed. One function was quadratic, but the kind was wider: nothing counted the work of an operation
at more than a few dozen nodes. We profiled 602 and 640 real nodes on one shared machine with 32 cores, counted their messages by type with a temporary patch, and then wrote tests that count.

## What each change gains

| Cost | Change | Gain |
|---|---|---|
| `is_drained()` ran in every loop iteration. It listed all nodes, and counted their domains in quadratic time | `NodeIndex` has a counter of serving peers and two names that represent their domains. A failed repair round answers for the copies in constant time | Drain among 1,000: 774 to 0.54 million basic blocks |
| Ticks searched the list of nodes by name | `NodeIndex` | With the next row, failover among 1,000: 2.95 to 0.55 million blocks |
| `PeerTable` scanned all links for one peer's silence or one queue. A partition's owner has 600 | A list of links for each peer, and a set of queuing links | Not measured alone |
| Every new link and every drain mark started 10 s of frequent repair rounds | Only those of a node that shares a log do | 817,000 inventory requests in one run of 20,000 logons showed it. One drain among 200 nodes caused 26,400 additional messages; now under 7,000, the test's limit |
| `Directory::find_gateway()` called its filter for each running minimum, about six of 600. An account's filter opens a link | The filter first gets the best two gateways, in turn | One probe instead of about six. Pings had opened 63,000 links in that run |
| The search for an account | [Bounded](account-search.md) | 22,247 handshakes to 132 |
| An immediate stop offered each account to another gateway, which stopped too | It offers none | 17 new links for 20 accounts to none. That run had sent 62,000 invitations |
| Each consumer's session described every log of every earlier start each 50 ms | Only the answers to its rounds, each 500 ms, list finished logs | Four idle consumers after 200 restarts, three runs each in turn: 116, 108 and 88 millicores on each node, to 31, 35 and 40. The rounds still cost time for each log |

Two versions of `find_gateway()` lost. Sorting all ranks would cost 600 logarithms whenever the best gateway is the caller itself. Passes for the best 2, 32 and 512 ("Keep drains and new links from costing unrelated nodes work")
took 7% of the CPU time of an overloaded move to two named targets, whose filter rejects nearly every gateway.

## The guards

`tests/unit/scaling` counts basic blocks. The virtual machines have no instruction counter, allocations miss a scan, and Valgrind or single steps are too slow for 1,000 nodes.
It therefore compiles seven layers a second time with `-fsanitize-coverage=trace-pc`. The busiest node, among 10 and 1,000 nodes:

| Operation | 2217f52b's code: million blocks | Now | 2217f52b's code: new links among 1,000 | Now |
|---|---|---|---|---|
| Start | 0.35, 4.5 | 0.29, 1.05 | 32 for each node | 32 |
| Drain under load | 0.57, 774 | 0.47, 0.54 | 32 | 32 |
| Failover | 0.52, 2.95 | 0.43, 0.55 | 0 | 0 |
| 20 first logons, slow registry | 1.03, 6.5 | 0.43, 0.48 | 30 | 0 |
| 20 logons after a crash | 1.6, 323 | 0.88, 1.10 | 966 | 3 |
| 20 logons after a move | 0.21, 116 | 0.16, 0.16 | 492 | 0 |

All six fail on that code, and so does the test of unrelated nodes' messages. The test of the sweep passes there. We did not run the later tests of the bootstrap and of earlier starts on it.

`tests/system/scale` runs `wide_lossy_drain.toml` with account state. 2217f52b's program fails that file without accounts, with a p99 handoff duration of 4.2 s against the limit of 2 s.
Today's passed three runs at 1.0 to 1.2 s while 15 or more cores were idle. It failed two runs, at 2.6 and 2.8 s, when other programs left it 5 to 8 cores.
Those runs preceded the controller. With it, two runs on a saturated machine failed, one with about 22 idle cores failed at 2.15 s, and the last passed at 1.3 s.
In that run the p99 came from the clean moves that gather the connections on one gateway: 1.3 s, against 0.8 s in the drain. That gateway accepts about 400 new sources at once, so the margin is small.
Earlier, it failed for two reasons of the test itself. Four proxies could not forward the handshakes of 602 starting nodes, so the runner now plans ten. And 602 nodes prewrote 7.5 GB on one disk, so the file sets smaller segments.

## What still grows

| Cost | Measured | Why it stays |
|---|---|---|
| A start opens 32 links for the history exchange, and more for the revocation poll | 120 CPU-seconds for 640 nodes, 37% in OpenSSL. With 5 cores, the start took about 45 s | The controller replaces both |
| Repair rounds and the tombstones' scan visit every log that a node has held | After 500 starts among 4 nodes, an idle node runs 18 times the blocks, and a drain takes 0.77 s instead of 0.1 s. A commit costs the same | The controller's records replace them. The test has 100 starts, because 500 took 200 s |
| A change of the members or marks rebuilds the ring and the indexes on each node | Linear in the nodes | It happens once for each change. No test compares 100 with 100,000 directory entries |
| An account's move needs a link of the log beside the handoff's link | `hst_load machines --account-state 1`, two seeds: 5.4 ms of CPU time for each handoff instead of 4.3, and a p99 delay of 49 ms instead of 46 | One link for both would put appends and large grants ahead of votes, and its idle timeout would end handoffs. The gain is too small |
| `SessionCloser::can_finish_task()`, and `OwnerMonitor::needs_early_seal()` during a stop, scan the nodes | Not visible in a profile | The first runs only for a session whose successor is unsettled, and the second ends at the first running node |
