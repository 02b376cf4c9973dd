# Rolling checkpoints

## Problem

Each generation began with a snapshot of its table, which every member encoded and wrote between two commits: 20 to 75 ms at 10,000 connections, and 2.7 s with accounts of 100 kB.
A generation stayed in memory until it was four times its snapshot, so four stalled readers with 64 MiB took 939 MiB on each of three nodes. [checkpoint-model.md](checkpoint-model.md) has the rules, K1 to K8 and T1 to T5.

## The pass contains its entries

The model gives each image an index, and recovery filters each record by its row's index (K7). I built something simpler that has the same result: **the pass embeds each entry that is applied while it runs**, and an image replaces its row.
What an entry did to a row before its image is overwritten, so `apply_*()` needs no filter, and the pass yields the table at its end by itself.

| | Modelled | Built |
|---|---|---|
| Recovery needs | The pass, and the entries from B | The pass, and the entries from E |
| The storage knows | Begin, row parts with keys and indexes, end, transferred entries | Opaque parts |
| K5, the entries' committed version | An order of writes | Only applied entries are embedded |
| A transfer | A pass, and one APPEND from B, which grows with the table | The same stream, and at most 8 MiB of entries |
| Cost | | Entries are written twice during a pass. A part is 128 KiB plus three times the new entries, so at 50,000 orders/s that is a ninth of the pass (calculated) |

K2, K3 and the independence of rows still hold the design up. `TablePassTest` compares the two tables after 3,000 random histories. The Spin model still has the filter, and was not changed.

**A receiver writes nothing during a transfer.** It builds the table in memory, installs it, and then writes a pass of its own, without acknowledging meanwhile. That takes the network's time plus the disk's, instead of the longer one. But it needs no flow control
for the receiver's disk, and it is the same path as for a member whose disk has fallen behind its memory. An owner with a failed disk can still catch up.

**T5 needed an addition.** An owner campaigns again at once, so a voter that only refuses and campaigns would duel with it, and each new promise would reject the transfer. The voter therefore also ignores the pre-vote of such a candidate.

## Other work that grew with the table

| Work | Now |
|---|---|
| EXPIRE visited and freed all rows | Ended rows are ordered by `end_index`. The owner limits each command to about 256 rows |
| SEAL listed all sessions, and `SessionCloser` visited each in every tick | A sweep of 512 per millisecond |
| A retired table was freed at once | 256 rows or 4 MiB per millisecond |
| A large row was copied, and its output doubled its buffer | Blocks of 64 KiB, which a pass shares |

Still proportional: the growth of the row index (a rehash, 0.9 to 1.7 ms up to 50,000 rows including the batch), `AccountService`'s scan of a sealed log's accounts in each tick, `hst ctl disconnect`, and the fences that a paused owner learns from a transfer.

## One copy

A node with `replica_count = 1` runs `ReplicatedLog`. Four things had to differ from a larger group, all because nobody can take over: the commit mark is written with the entry, a hanging disk is not reported to clients or peers,
a failed disk ends the process, and a missing log is unknown at once. A drain gives the log one other voter, so such a node can now be removed.

## Deliberate defects

`hst_sim --suite replication` ran for at most 600 seeds or 22 s with each. Two thirds of its servers have a small `entry_cache_size`.

| Defect | Noticed by |
|---|---|
| A vote after a gap is counted | The simulator (2 seeds), `RandomFaultTest`, `StateTransferTest` |
| A pass omits the records that are applied meanwhile | The simulator (2 seeds), `RandomFaultTest`, `TablePassTest`, `CheckpointTest` |
| A state is installed despite a later promise | `RandomFaultTest` |
| Entries are released beyond the pass | `CheckpointTest` |
| A pass omits erased rows, or the horizon | `TablePassTest` |
| A new member acknowledges before its pass is stored | Nothing at first. `NewMemberAcknowledgesOnlyWithItsTableOnDisk` was written for it |
| A refusing voter does not campaign | Nothing at first. `MemberThatRefusesALaggingCandidateCampaignsItself` was written for it |

## Measurements

On an idle machine with 32 cores, three alternating runs of `order_profile --connections 10000`. "After" also has the journal and chunks, so the gains are not separated.

| 50,000 orders/s | Before | After | Target |
|---|---|---|---|
| CPU per order, us | 33.8 to 33.9 | 29.1 to 30.3 | 24 |
| Of that, the owner | 17.9 to 18.3 | 17.2 to 17.7 | |
| p50, ms | 4.1 to 6.0 | 2.6 to 2.9 | |
| p99, ms | 70, 72, 165 | 18, 24, 27 | 6 |
| Bytes written per order | 3,790 to 3,870 | 1,930 to 1,960 | 1,800 |

One run each, after: 196 us and a p50 of 1.34 ms at 3,333 orders/s; a p50 of 0.105 ms with polling and logs in memory; 10,200 orders/s in `order_capacity` with trials of 8 s (target 45,000); `dense_venue` carried 399,600 orders/s at a p99 of 109 ms (target 10).

Passes at a ratio of 16 instead of 8 and the omission of zeros from small session states together lowered the bytes from about 2,100 (on a busy machine) to that figure. The deeper prefetch of rows was not measured by itself.

| The longest call of a `ReplicatedLog`, in CPU time on simulated disks and links, one run | 50,000 rows of 200 bytes | 2,000 rows of 100 kB |
|---|---|---|
| Change of members under load | 2.1 ms | 3.0 ms |
| Death of the owner, and the seal | 0.8 ms | 3.3 ms |

`TableSizeTest` enforces the same in basic blocks. With real processes and 50,000 connections, the gateway logged stalls of 76 to 130 ms before, and none of 50 ms or more after.
**But `large_table.toml` had a p99 of 3.8 to 5.5 s with both programs**, with a `failover_timeout` of 1 s. I suspect that the terminals' pings saturate the gateway's core, and did not establish it. The scenario now has 10 s, and has not run on an idle machine with that.

The four stalled readers now take 353 MiB on their gateway and about 170 MiB on the members; 391 and 208 MiB without the shared blocks.

## What stands in the way

**The owner's core is 87% busy at 50,000 orders/s, so its p99 is queueing, and no longer a stall.** In a profile of all three nodes' loops, `sendmmsg` has 24%, `recvmmsg` 7% and the table about 15%; no other function exceeds 2.5%.
On loopback the sender also pays for the delivery to each terminal. The next steps are:

- Let the owner apply its table on another thread, or keep no output in it: its send buffers have the same bytes.
- Omit the repeated key of an order's three records, which is 23 of its 365 bytes (calculated). `decode_record()` is stateless, and chunks copy records verbatim, so I left it.
- Send a transfer's parts as background messages. Only the last part must precede the APPEND.
