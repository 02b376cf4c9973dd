# Memory and disk bounds of the delivery log

**Problem.** In a 30-minute soak, two nodes grew by more than 1 MiB, and one of 7,921 samples of a log directory was 384 KiB above its
retention size plus the spare segment ([independent-audit.md](independent-audit.md)).

## Memory

The index for final offsets kept an entry of about 75 bytes for every ownership until its segment expired. An admission node creates one
ownership for each logon.

| Option | Memory | A client that asks late, such as a resumed laptop |
|---|---|---|
| Expire entries after a few minutes | Flat | Gets "unknown" where it had got its exact offset |
| The same, then search the segments | Flat | Makes a busy gateway read 6 GB for each hour that it is late |
| A Bloom filter for each range of segments | Grows by about 2 bytes for each ownership | Reads one range, and those of the false positives |
| Move idle entries to a file (chosen) | 24 bytes for each 1,024 ownerships | Gets "pending" once, while a thread reads 32 bytes for each later ownership |

Only the last was built; the other figures are calculated. It needs no clock and no setting, and the log format is unchanged, because only
the writing process reads the file. A block that fails its checksum is treated like an expired prefix of the log, so damage gives "unknown"
through the rule that already existed.

The first version searched the whole file. Once nothing expired by default, that had no bound, so a search now starts at the client's first
position. A negative result is then valid only from that position on, which the cached entry records.

## Disk

We had blamed the asynchronous removal, which ran beside the preparation of the next spare. That was one of three causes:

- The spare's task now waits for the removal.
- A restart wrote its first segment and its spare while the previous incarnation's spare still existed. Retention now makes space for the first
  segment, and the new spare follows the removal of the old one.
- `append()` split batches at `segment_size`, although a small `retention_size` lowers the real segment size.

The CPU costs of the index file, of releasing reused buffers and of the shorter heap trim interval were measured only together, in [release-figures.md](release-figures.md).
