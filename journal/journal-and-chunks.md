# Proposal: the journal and chunks

**Status.** This is the proposal as it was written; [journal-format.md](journal-format.md) says what was built. Sizes are calculated from the order path's profile: 409 bytes of records for an order of 161. The rules K and T are those of
[checkpoint-model.md](checkpoint-model.md), and L, S and R those of [controller-model.md](controller-model.md). The sector format has no model.

## Problem

One segment file now serves two jobs: the commit, which needs a prewritten file and everything for a resume, and the history, which needs only orders. So each byte is prewritten,
written and compacted (3,600 bytes for an order), and a catalog of extents tells repair, retention and the feed where a log's entries are.

## The directory

```
lock  owner-*  view.db
journal/0 ... journal/N              reused; only this node reads them
chunks/LOG/FIRST_INDEX-END_INDEX     immutable; the same bytes on every holder
chunks/LOG/partial-FIRST_INDEX       deleted at each start
```

`LOG` is the incarnation, and all numbers are 16 hexadecimal digits. The names are the catalog. Integers are little-endian, and fields use the protocol's encoding.

## Journal

A file has 16 MiB, or the size of a larger commit; the first ones are smaller, as now. It is filled with sectors of use 0 once, when it is created. A *use* is one pass of the writer through one file.

| Sector of 512 bytes | Bytes | Content |
|---|---|---|
| Payload | 496 | |
| Use number | 8 | Counts the directory's uses |
| Checksum | 8 | XXH3-64 of the other 504 bytes, seeded with the file's salt plus the sector's offset |

A *batch* is one write. It starts a block of 4 KiB, and is `{size, position, time, items}` in consecutive payloads, padded with valid sectors. One write is in flight at a time.
The first block of a file is its header, twice, and never changes: magic, version 4, salt, size, inode and birth time. That keeps the check for copied files.

| Item | Fields | Effect |
|---|---|---|
| Use begin | Incarnation; the previous use, and its end if that is known | The first batch of a use. A process syncs it ahead, before it ends the previous use |
| Use end | The next use, or none after `close()` | |
| Trim | The lowest use that is still needed | Each use repeats it. It is synced before a file is reused, or a torn first write there would look like the loss of a needed use |
| Entry | Generation, index, term, position, kind, time, data | Replaces the entries from that index on |
| Kept entry | The same | A committed entry from a file that is about to be reused. It replaces nothing |
| Commit | Generation, end index | As now |
| Vote | Generation, members, promised and accepted term, accepted end, integrity, `disk_epoch` (R2) | Replaces the earlier one |
| Pass begin | Log, pass number, B, position, seal, and whether it comes from a peer | K2 |
| Row part | Pass number, key, index, offset, total size, bytes. A total of 0 is an absent row | K3, K4 |
| Pass end | Pass number, E, horizon, image count | K5. For a transfer, the new vote is in the same batch (T2) |
| Transferred entry | Pass number, and an entry's fields | Has no effect before that pass's end |
| Disk report | Pairs of an original and its position | Replaces the earlier one |
| Release | Generation | Drops its vote and passes (L7). Its entries stay until S1 allows |

**Recovery** syncs and reads all files, orders the uses, and replays from the lowest needed one. Its new use number exceeds that of every valid sector, also of a use whose first batch is torn. It never appends to an earlier use.

| The next batch has | Verdict |
|---|---|
| Only valid sectors of this use | It counts |
| Valid sectors, some of an earlier use, and no later batch of this use exists | Torn or never written. The use ends here |
| The same, but a later batch exists, or the next use names a later end | Damage: the device lost a synced write |
| An invalid or unreadable sector | Damage |
| A needed use is missing, or a use end has no successor | Damage |

Damage makes the open copies not intact, as now. It does not affect chunks.

**Reuse.** A file is free once nothing in it is live: no entry from the lower of B and the open chunk's first index on, no image of the last complete or the running pass, and no latest vote or report.
When fewer than two files are free, the node rewrites the oldest one's small items and entries, and starts a new pass for each log with images there. Images are never copied. If that is more than
an eighth of what it writes in one cycle through the files, it adds a file. A pass writes one byte for every eight bytes of entries, and at least one row with each batch or tick.

## Chunks

The owner appends a MARK command at 8 MiB of chunk data, or 60 s after a chunk's first record. MARK names the chunk format, so that holders agree during a rolling upgrade. CLOSE, MOVE and SEAL end a chunk too.

| Part | Content |
|---|---|
| Header | Magic, version, log, generation, first index, first position, the first index of its span |
| Blocks of about 256 KiB | Whole entries: term with its unconfirmed bit, position, kind, time and data, without output and state records. Each delivery and session record has 16 bits of its account's hash in front, so a share skips it undecoded |
| Index | For each block: first index, first position, offset and XXH3-64 |
| Footer | End index, last position, lowest and highest time, offset of the index, and XXH3-128 of the header, index and footer |

Nothing in it depends on the holder. A worker appends applied entries to the partial file, syncs it at the boundary, renames it and syncs the directory. After a crash it starts that chunk again from the journal.
The feed reads the open chunk's entries from memory, and every other from a file. A reader verifies each block. A chunk that fails is renamed to `damaged-*` and reported as lacking.

## Spans

A span ends at each CLOSE, MOVE and SEAL, and at the first MARK after 1 GiB. Its key and end thus follow from the log, so a second report after a rollback names the same span. Any member reports it, with that generation's members as holders.
The open span has no record, and belongs to the members. A member that has skipped entries by a transfer lacks some of it, so the leader then appends CLOSE with the same nodes.
A holder confirms a span with the hash of its chunks' hashes, and the controller counts only equal ones.

A gateway of the venue writes 0.62 MB/s of chunks: a chunk every 14 s, and a span every 29 minutes. A week is 225,000 records, and 1,100 in one node's view.

| Duty | Now | Then |
|---|---|---|
| Feed, and answers for expired rows | Extents and `EntryReader` | A chunk by name, and a block by its index. `LogSource::start_read()` stays |
| Repair and drain | Rounds among holders; entries pass through the target's commits | A holder fetches the files that it lacks from any other, and verifies them |
| Retention by age | Consent of another domain | The controller raises the floor to a chunk's end. Its age must hold by the owner's times and by the report of a holder in another domain |
| Retention by size | The oldest segment | A node reports its size and oldest chunks, and the controller raises floors. While none is active, the size can be exceeded |
| Archive | Moves segments, with numbers from the clock | `link()` before `unlink()`. The names are unique in the cluster |
| Scrubbing | Segments | Each chunk's blocks, at the same rate |
| Old and empty disks | `DiskHistory`, partners, DISK_REPORT | Use begins, R2, S3 and DISK_REPORT. Partners go |
| One copy | Batch kinds 1 to 4, and the index file | A group of one. `DeliveryLog` keeps its API without a controller, so it sets its own floor. Its answers for expired rows scan chunks, as a member's do |

**Bytes for an order at the dense load, on three nodes:** 1,270 in the journal, 160 in passes and about 560 in chunks, which is 1,990 against a target of 1,800. The rest must come from smaller records.
At 3,333 orders/s, the padding of 800 commits/s is 2,950 bytes by itself.

## Migration

The old readers move to `src/migration`. A node converts its directory before its first registration, into a new subdirectory that one rename activates, and deletes the old files only after the controller has its records.

- Holders have different ranges of a closed generation, and the old logs have no MARK. So a converted chunk ends at each generation's end, at every 4,096th index, and where the node's range ends. Each such run is a span. A span
  whose bounds no other holder shares gets copies by repair. **This is the least certain part:** spans then overlap, which the model does not have, and the feed must accept that.
- An open generation becomes a vote, a pass with B = E from its snapshot, and its entries. Its snapshot entry keeps its index as an empty entry, so positions and cursors stay valid.
- A tombstone becomes a `logs/` record with that generation, term 0 and the node among `former_members`. L1 merges them.
- Logs with one copy become sealed logs of a group of one. Archives are read by the old readers, and never converted.

## Steps

Main works after each. A is `src/storage/journal` and `src/consensus`; B is `src/storage/chunks`, `src/feed` and `src/log_repair`; C is `src/controller`, `src/log_group` and `src/migration`.
No release lies between the steps, so only the last format needs a migration.

| Step | A: the commit | B: the history | C: the records |
|---|---|---|---|
| 1 | `TablePass` and its replay in `src/ownership`, with the property test of K7 | `ChunkWriter` and `ChunkReader`, with tests for damage and for equal bytes | `logs/` by L1 to L5, L9 and L10, beside the inference. The simulator asserts that it covers every copy |
| 2 | Passes as items of today's segments. T1 to T5 replace the snapshot entry. **The stalls end here** | MARK. Members write chunks beside the segments, and the simulator compares the two | L6 to L8 and R1 to R3 decide. Delete tombstones, LOCATION_QUERY and `may_be_obsolete()` |
| 3 | `Journal` on `LogFileSystem`, unused, with the torn, corrupt, old and full disk tests and a power loss at each write | The feed, replay and `HistoryScanner` read chunks. Fetching files between nodes | `spans/` by S1 to S6, `plan_repairs()` and `plan_retention()`. "Drained" comes from the records |
| 4 | `DeliveryLog` as a group of one. Delete the index file and batch kinds 1 to 4 | Repair, retention and the archive follow the records. Delete the rounds, consent, partners and compaction. The feed's completeness comes from a fresh read | The converter, against the stored directories of every release |
| 5 | `GroupStorage` writes the journal. Delete segments, prewriting and the catalog | Shares by the hash prefix; cursors without finished logs | The converter runs at the start. Upgrade test |

B4 needs C3, and A5 needs B4 and C4. Nothing else crosses a column. B3 must keep the segments as a fallback until C4's converter gives old directories their chunks, so C4 is the step to start early.
Agree on three things first: MARK, the call by which a member hands applied entries to the chunk writer and learns their durable end (K6), and the holder's report of S3.
