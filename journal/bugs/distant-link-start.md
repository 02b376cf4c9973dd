# Orders and handoffs waited for seconds between distant servers

**Found by** an independent model that ran the full `paused_source_replicated.toml`. It failed in every run, at e07677a too, while the reduced version in CI passed.

**Symptom.** The pause missed most of its states, so orders that should have continued at the target waited 16 to 20 s for the paused source.
In the first second, the median order was 0.9 to 1.6 s late, and 250 to 400 of the first 442 handoffs ran into `vote_timeout`.

**Causes.** The traces showed four, one behind the other.

1. A peer link started with the window of a client, 76,800 bytes. At 300 ms it took over 2 s to reach the rate of the orders, and every commit waited behind that backlog.
2. The owner holds its batches for one commit when it closes a generation. At 3.5 MB/s it closed one every 2.2 s, and one of these holds met the staged handoffs.
3. The default pace spread each class of 100 connections over 100 ms. The scenario's times leave 50 ms.
4. The link for buffered bytes carried 1 MiB in each RTT, a third of what the class `copying` receives. Its first move stayed frozen for up to 3 s, and missed the staged one. That failed the reduced scenario once the other causes were fixed.

**Fixes.** A peer link's initial window carries 8 MB/s at its minimum RTT. A generation whose shortest commit takes 100 ms closes at 32 MiB. The first 64 moves of an unpaced operation start together. The link for buffered bytes holds 1 MiB for each 50 ms of RTT, up to 8 MiB.
The scenario file is unchanged. A first version let every generation last for 32 commits, which also enlarged those of a local bulk sender; `CommitTest` showed that.

**Costs.** A slower link between distant servers can overflow in its first round trips. With distant members, an open generation can take 32 MiB instead of 8 MiB on each.

**Tests.** `DistantGroupTest` has one test for each of the first two causes, and `PacingTest.FirstMovesOfAnUnpacedDrainStartTogether` the third. `PausedSourceWithReplication` showed the fourth. The measurements are in [fix-costs.md](fix-costs.md).
