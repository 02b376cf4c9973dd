# Ordering the feed

**Problem.** A connection's records are spread over the logs of all its owners, and a consumer must see them in offset order with a cursor small enough
to store with every transaction. The options were compared by reasoning; only the chosen ones were built.

With replication, an activation names its predecessor's committed position. That position was committed before the activation was written, so waiting
for it cannot deadlock. It blocks the whole log behind the activation, which keeps the cursor at one position for each log.

Logs with one copy and logs of format version 1 have no activations.

| Option | Result |
|---|---|
| Record activations there too | It does nothing for version 1. An owner that delivers nothing would have to sync before it hands off, or the chain breaks |
| Merge by commit time | Wrong whenever clocks differ by more than a cutover, which is about a millisecond |
| Every connection's offset in the cursor | Exact, but 6 MB for 400,000 connections, and no record says when a connection has ended |
| Offsets in memory, and a round of all nodes for an unknown one (kept) | Exact. At first it looked only 1 MiB ahead and then trusted commit times; now it scans the rest, which reads a backlog twice |

The seeded test runs both kinds of log with clocks up to 1,000 s apart, paused and restarted nodes, and a consumer that restarts in the middle of an entry.

## Wrong first versions

- Ended logs were to be dropped from the cursor once no node reported them. A node that starts once on an empty directory and then on its own would have
  made the consumer repeat the whole log. They stay, at 17 bytes each.
- A skipped log was first remembered only in memory, so the next run blocked on it again. Marking it complete was worse: after an outage of 2 s, a consumer
  with `skip_missing_records` would have ignored a live log for good. The cursor now says only that nothing waits for it.
- A consumer counted as caught up once a majority of nodes had answered. The audit then got 500 of 1,000 bytes with exit status 0: the majority was a
  lagging member and one that had restarted with an empty disk. Without the writer or a seal, the feed now needs the same quorum as replication.

## A consumer among 640 nodes

Each iteration visited every node and log, each delivered entry asked all nodes whether they had answered, and behind retention each entry was compared with every log.
The consumer now visits only the logs with input, all of them every 50 ms, and merges a backlog through an ordered map.

`bench/feed_width.py` alternated the consumers on one cluster. Its 640 nodes saturated their 8 cores, so only CPU time is comparable, and it includes 640 handshakes.
Two overlapping runs shared one output file, which lost some lines.

| | Before | After |
|---|---|---|
| CPU seconds for 200,243 records | 8.65, 5.16 | 3.27, 4.25 |
| The same for 312,620 records | 8.93 | 4.90, 2.89 |
| Cores to follow an idle cluster | 0.236, 0.105 | 0.228, 0.114 |

Following under load varied from 0.003 to 0.41 cores and showed no difference. In the idle profile a third is the kernel waking the nodes. The merge behind retention was not measured.

With four nodes nothing changed beyond the noise: 553,000 and 597,000 records/s before, 528,000 and 781,000 after.
