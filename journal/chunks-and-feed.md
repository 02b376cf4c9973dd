# Chunks, and the feed on the controller's records

[journal-and-chunks.md](journal-and-chunks.md) proposed the format, and [chunks.md](../docs/internals/chunks.md) describes what was built. This entry has the differences, and the feed's design.

## Problems

| Problem | Evidence |
|---|---|
| Each share made the nodes decode the whole log, on their event loops | 2.5, 7.1 and 19 us of node CPU time per order with 1, 4 and 16 shares |
| A cursor grew by 17 bytes with each start of a node, and every round listed every log | 500 earlier starts cost a consumer 19 times the CPU time |
| Completeness was inferred from the groups that could have formed | Six rows of exceptions in the manual, and six known issues |
| A log that never had an entry, and then lost its disk, blocked a consumer for good | The consumer had taken its existence from one inventory |

## Chunks: what differs from the proposal

| Proposal | Built | Why |
|---|---|---|
| A worker appends to a partial file | The open chunk is in memory, and is written once | The feed needs it in memory anyway, in the stored form, so it is encoded once for all consumers. Writing and installing a fetched file are then one path. It costs up to 8 MiB for each held log |
| A directory for each log, and a footer | One directory, and a name with all fields | A week of a gateway is 130,000 files. Two reads of each at a start would take tens of seconds (calculated) |
| The span's first index in the header | Nothing about spans | A span became a plain index range. My first version had *fragments* for members that skip entries; with overlapping chunks allowed, those are ordinary chunks |
| 16 bits of the account's hash before each record | The share hashes the name | 16 bits serve only share counts that divide 65,536, and cost 2 bytes. See below |
| Blocks of 256 KiB | 64 KiB | A read starts at a block, and a damaged block loses less |
| A damaged chunk is dropped | Its other blocks stay readable | With one copy, 64 KiB of damage must not lose 8 MiB |
| The term of each entry | Only its unconfirmed bit | No reader needs it |

Records keep the journal's encoding. An own encoding would save about 5 of 180 bytes, but each new record type would need a second codec. So an order of 145 bytes with its account's name takes 180 bytes, and 541 on three nodes.
**Chunks cannot close the gap to 1,800 bytes:** they would have to be smaller than the order. Compression could, but two versions of a library need not give equal bytes, so the hash would have to cover the uncompressed blocks.

A microbenchmark on one core, with 60 orders in each entry and the file in memory:

| ns per order | Add to a chunk, on the loop | Select for 1 share | For 16 shares together |
|---|---|---|---|
| First version | 373 | 219 | 1,861 |
| `read_varint()` without stores in its loop, and blocks allocated once | 209 | 187 | 1,566 |

A share thus passes another account's order in about 90 ns: it verifies the block, decodes five integers and hashes the name. A hash prefix could save about half of that, which is 0.7 us for 16 shares. Most of the earlier cost was
copying and decoding replies and state. Selection from a file runs on the read worker, so the loop only encrypts and sends.

Real processes, alternately: one admission node and three gateways on 4 cores, 1,000 terminals at 24,000 orders/s for 25 s, and then consumers that read the 600,842 orders. Other work kept the host's load average near 100.
The nodes' CPU time includes the consumers' handshakes, and the idle nodes.

| | This design | 2217f52b |
|---|---|---|
| Node CPU time per order, 1 share (second read), us | 1.27, 1.30, 1.59, 3.96 | 1.91, 2.29, 1.91 |
| 4 shares | 1.9, 2.0, 2.7, 4.0 | 4.7, 4.8, 4.4 |
| 16 shares | 4.8, 5.0, 6.3, 7.7 | 13.0, 14.1, 16.8 |
| Bytes written per order on all nodes | 2,325, 2,427, 2,598, 2,521 | 3,758, 3,820, 3,750 |
| Of those, in finished chunks | 525 to 540 | |
| Median order latency while 12 consumers read 40 MiB each through 50 Mbit/s; one run | 12 ms, and 13 without them | 66 ms, and 9 without them |

The last row is mostly the work of the background class on links. The worst run above had other programs on its cores: the read worker yields to them too, and its first read fell to 44,000 orders/s. That is the price of its nice value.
16 shares still cost 3.5 us more than one. The microbenchmark explains 1.4 us; I did not profile the rest, which includes 16 reads of each block from the page cache and 64 handshakes.

## A cursor without finished logs

The cursor must say "I have read all of these" in constant space, and a wrong answer is a silent loss or a repeated order.

| Option | Verdict |
|---|---|
| The version of the consumer's view | A record's version changes when a merge rewrites it, and the log would be read again |
| A start number for each node | It grows with the nodes, and an old disk rolls it back |
| The start time | Safety would depend on clocks |
| A serial from the controller | A store that was rolled back repeats serials, and the new log would be skipped silently |
| **That serial, and the sum of the hashes of the finished logs that it covers** | Built. A repeated serial is harmless while its log is open. If that log also finishes while the consumer is down, the sums differ and the consumer blocks |

## What the records replaced

`group_topology`, the drain reports between nodes, the confirmed histories, the member lists in inventories, the announcement of a last record, the probe for an unread seal and the message extensions are gone. Inventories remain, but only say who can serve
an index now. The consumer does not read `spans/`: a week is 225,000 records, and the open span has none.

The ordering by offsets and the rules for skipped logs stay. Links still expire, and converted logs with one copy have none.

**Consumers of earlier releases are refused.** They would infer completeness from reports that no longer exist.

## Wrong guesses

- I first let a new log be read before the cursor's sum had matched. A log that is registered again after a rollback gets a new serial, so it would have been read twice.
- With one copy I first required every node to be reachable, because a verified term tolerates one absent domain, and that node is the only witness of its logs. A drained and stopped node then blocked `hst log`.
  The rule protected only against an old store together with an absent node, which one copy does not promise to survive, so it went.

## Open

- **A consumer's start still reads every `logs/` and `floors/` record,** about 300 bytes each, and keeps them. A running consumer pays nothing for them. At 640 nodes and 500 starts of each that is 100 MB (calculated).
  The controller could omit the finished logs up to the cursor's serial, except those that it names, and send their sum instead.
- A restarted member of a moved, sealed log was seen to write a small chunk with the repeated seal. Probably its recovery had no table that knew the first seal. The feed ignores entries after the first seal.
- With `skip_missing_records`, a range whose holders are only unreachable is skipped for good if another node holds a later part of the log. `spans/` could tell lost from unreachable.
