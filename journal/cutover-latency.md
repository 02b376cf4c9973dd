# The stall of a cutover

**Problem.** In virtual time a handoff stalls orders for 0.3 ms. With real processes, `handoff_delay` p99 was 32.1 ms, no better
than the best peer. All figures are single runs on the 32-core machine; [release-figures.md](release-figures.md) has the final ones.

| Change | p50 | p99 |
|---|---|---|
| `baseline` | 3.1 ms | 32.1 ms |
| A new epoch always resends its latest 12,000 bytes | 3.1 ms | 6.2 ms |
| Votes leave before the group commit | 2.3 ms | 3.7 and 3.8 ms |
| The same with the log on tmpfs, as a bound for any change to the sync | 1.1 ms | Hidden by stalls of the host |

The 32 ms was a race that the simulator's equal link delays hid: the target's commit overtook the source's last replies, the client
rejected them as stale, and the target waited a round trip for a range report. `baseline` servers with the current client library
had a p99 of 4.5 to 5.8 ms.

What remains is the log. A busy gateway is nearly always inside `fdatasync`, so each of the cutover's four steps waited for the
current sync and then for its own iteration's sync. Votes depend on no record, so they now skip the second wait. So does STATE if
the connection consumed and wrote nothing in that iteration, which is usual: READY stops delivery before the batch's orders are read.
Only a sync on another thread could remove the first wait ([log-sync.md](log-sync.md)).

**Wrong guess.** Runs with a p99 of 5 to 20 ms suggested a timer or pacing. Printing each worst order's time showed all eight
terminals late at one instant that was unrelated to their cutovers, in the runs in which a sleeping probe thread also overslept: stalls of
the virtual machine. Eight windows overlap, so one such stall in 15 s sets the p99.

## Waiting for the vote before the sync

Commit 0265828 has two further ideas. A node that has sent STATE or its vote polls for up to 0.7 ms before it starts a sync, so that the
answer does not arrive during one. And forwarded bytes leave before the sync, as votes do. Median and range of six alternating runs:

| Design | p50, ms | p99, ms |
|---|---|---|
| Neither (kept) | 2.00 (1.97-2.09) | 3.39 (2.82-5.54) |
| Early forwarding | 2.05 (1.97-2.13) | 3.51 (2.93-3.83) |
| Waiting for the vote | 2.27 (2.11-2.36) | 4.01 (3.21-4.59) |
| Both | 2.29 (2.18-2.42) | 3.79 (3.39-4.69) |

Timestamps in the nodes showed no gain from waiting: the median hop took 0.3 ms either way, of which 0.15 ms is the link, though most samples were
logons. The wait probably loses because it delays the orders of the other connections that are moving.

## The vote during the last commit

With asynchronous commits, a stalled order waited for the source's last commit, for 1.5 server RTTs and for the target's first commit. The limit is 0.5 server RTTs between the commits.

| Option | Result |
|---|---|
| The target delivers after its own vote, and an abort voids its records | Rejected by reasoning: two servers would run handlers for the same bytes, and a log with one copy cannot void a record |
| The source votes first, with STATE | Rejected by reasoning: it could not abort through the client when the target is dead |
| The target votes during the source's commit, and tells only the source (kept) | Reaches the limit if a commit takes at least one server RTT, as it always does with three copies |

The model has 5.2 million states with it, against 1.9 million, and no violation. A target that tells the client such a vote fails in the model, in three scripted tests and in 13 of 2,000 simulator seeds.

A sample of `handoff_delay` is the worst order in about 220 ms, so the runs below also measured its parts. The figures are medians over the handoffs of single runs, in ms, on a noisy 8-vCPU VM.
Compare within a row.

| Design | Median order | Worst in the 75 ms before the cutover | First reply after it | `handoff_delay` |
|---|---|---|---|---|
| Three copies, commit and then vote | 2.6, 2.5, 2.6 | 4.3, 4.1, 4.3 | 4.9, 4.9, 5.1 | 5.4, 5.2, 5.3 |
| Three copies, both together | 2.3, 2.2, 2.2 | 4.1, 3.7, 3.8 | 4.0, 3.7, 3.7 | 4.7, 4.3, 4.4 |
| One copy, commit and then vote | 1.1, 1.2 | 2.4, 2.8 | 2.8, 3.2 | 3.3, 4.6 |
| One copy, both together | 0.8, 0.9 | 1.8, 1.8 | 2.0, 1.9 | 2.3, 2.3 |
| `tcp_pipelined`, alternating with the previous row | 0.8, 1.0 | 1.4, 1.8 | | 1.8, 2.2 |

The later rows also have the storage changes of [commit-batching.md](commit-batching.md), so this change's own gain is the difference between the third and fourth columns: about 0.8 ms with three copies and 0.3 ms with one.
The p99 with three copies was 8.1, 36 and 6.5 ms, against 7.6, 12 and 8.5 ms before all these changes; with 112 handoffs in a run, one stall of the machine sets it.

**The limit.** A cutover now delays an order about as much as the worst ordinary commit nearby. HST stays 0.1 to 0.5 ms above `tcp_pipelined`, which uses the same log: with one copy a commit is shorter than a server RTT
through the proxies, so the vote's three hops remain against that peer's one. With three copies, ordinary commits set the figure.

**Wrong guess.** At first one uncommitted order made a connection busy. The load generator sends a probe order at PREPARE, so with 100 ms between servers four fifths of
the idle connections qualified, and one event of `crash_matrix` met no source in `awaiting_vote`. The rule now looks at traffic. A version that also overlapped slow commits needed other move times in
`paused_source_replicated`, and passed with them. It was dropped, so that the scenarios stay unchanged and no target is bound for long. Servers that are 20 ms apart therefore gain nothing with three copies.
