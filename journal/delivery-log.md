# Telling a torn, a corrupt and a stale log apart

## Problem

A terminal resends everything after the final offset. If recovery drops an acknowledged batch and answers from the
rest, an order is placed twice. If it answers "unknown" after every crash, the log is useless. A torn write, a corrupt
last batch and an old copy all look like a log that ends early, and only the first may be answered.

## Torn or corrupt

These options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Cut the log at the first bad checksum | One flipped bit in the last batch gives a wrong offset |
| A commit mark after each batch | Two syncs per commit |
| Zero-filled segments, where a zero sector means torn | A zeroed sector is also a common form of corruption |
| Filler derived from a random salt and the sector's offset | One sync. Corruption does not produce filler, so a filler sector proves that the batch was never synced |

Batches are aligned to 512 bytes. At 3,333 one-order commits per second that is 1.7 MB/s; 4 KiB would be 13.7 MB/s.

The first plan truncated the torn tail. Leaving it is simpler: it stays recognizable, a short file always means damage,
and the change time stays usable as evidence. For the same reason recovery does not rewrite the last batch after a
failed sync; it drops the page cache and reads the device.

## Stale

The client's last observed position is not enough: the batch that matters is the one whose ACK was lost. The header's
inode and birth time expose a copy. A restore over the existing files keeps both, but cannot set the change time, so
recovery compares that with the last batch's time.

The guess that this comparison has no false positives was wrong. The crash property failed on its fourth case: a
failed sync after an idle second leaves a new change time and no data, exactly what a restore leaves. The two cannot be
told apart, so the answer is unknown, and the property exempts that one case. It then passed 10,000 histories of 12
crashes each. Block-level snapshots leave no local evidence at all.

An independent audit then killed a node and restored its directory within that second, and got a final offset that was
too low. Lowering the tolerance alone would turn every interrupted write of a busy node into "unknown". A change after
5 ms now counts as a restore if something that no write does came with it: the spare changed too, or the modification
time differs from the change time.

Each defence was removed in turn, to check the tests:

| Removed | Failing tests |
|---|---|
| Filler test on the tail | 2 |
| File identity | 2 |
| Change time | 3 |
| Dropping the cache in recovery | 2 |
| Syncing in recovery | 1 |

## Cost

Three runs of a throwaway program with 100-byte payloads, on ext4 in an 8-core virtual machine that was busy compiling
(load average 9). They show the order of magnitude only.

| Operation | Range |
|---|---|
| Opening 640 new logs one after another | 2.2 to 7.7 s |
| Commit of one record, p50 / p99 / maximum of 8,000 | 125 to 148 us / 0.7 to 4.3 ms / 4 to 13 ms |
| Append, 10,000 connections | 205 to 227 ns |
| Replay of 2,000,000 cached records | 15 to 18 million/s |
| Recovery of that log (280 MB, mostly cached) | 0.27 to 0.44 s |

At that speed, a gateway's default retention of 24 h (over 100 GB at 3,333 orders/s) would take longer to recover than
clients wait for a final offset. Checkpoint records would change the format. Clients already advance their first store
position with each keepalive, so recovery reads only the newest 2 GiB and treats the rest like an expired prefix.

Starting with full-size segments would prewrite 20 GiB for 640 nodes; starting at 64 KiB prewrites 200 MiB. A
background task prepares the next segment. A commit waits for it only if it outruns the task or exceeds the spare.
