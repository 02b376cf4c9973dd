# The journal, and the switch from segments

[journal-and-chunks.md](journal-and-chunks.md) proposed the format. This entry says what was built differently, and why. [docs/internals/journal.md](../docs/internals/journal.md) has the result.

## Problem

A segment was prewritten, written and compacted: 3,720 bytes on three disks for an order of 161 at the dense load. Its catalog of extents also served repair, retention and the feed, so none of them could change alone.

## Simplifications of the proposal

| Proposed | Built | Why it is safe |
|---|---|---|
| 13 items: passes, row parts, transferred and kept entries, votes, disk reports, trims | 8. A pass is a generation whose entries are its parts; small records are opaque states | A pass's end is its state and the release of the previous one, in one batch. A transfer's entries wait in memory. The same interface worked on segments, so the checkpoints landed 40 minutes before the journal |
| Replay from the lowest needed use, with a synced trim | Each use begins with the table of generations and the use and offset of each run of entries | Recovery reads one use, and then only entries. Any file without a run is free, in any order, so an idle log keeps one file and not all later ones. Damage to a dead part is no longer damage |
| The journal copies live entries forward | It asks the log to append them again | That request existed, and the journal needs no read path at run time |
| The next use's begin is synced ahead | The end of a use names the next file, which is durable | A missing file is still damage. A file that alone returns to its earlier content looks like a crash in both designs |
| Files outlive their process | A process writes only files that it has created | `LogFileSystem` needs no call to reopen a file for direct writes, and the header can name the incarnation. A restart fills 64 KiB, as before |
| `journal/` and `chunks/LOG/` | One flat directory | The file system interface and the simulated disk stay. A week at the venue's rate is 130,000 names |
| Conversion into a subdirectory | A marker that is a segment of version 4 | One rename activates the new format and makes every release refuse it |
| `src/migration` | `src/storage/migration` | `DeliveryLog` and the C API open old directories too, and `src/migration` belongs to the server library |

## Measurements

`hst_bench order_profile` ran three times on four cores of a busy host. The earlier figures come from a quiet one.

| | Segments | Journal and chunks | Target |
|---|---|---|---|
| 50,000 orders/s: written bytes per order | 3,720 | 2,117 (2,070-2,142) | 1,800 |
| 50,000 orders/s: us per order | 34.3 | 29.5 (29.4-30.1) | 24 |
| 3,333 orders/s: us per order | 188 | 193 (181-205) | |

The load generator fell behind in all runs at 50,000 orders/s. That enlarges the batches, so both figures may be too low. In the load simulator, the acknowledgements on peer links fell from 1.37 to 0.78 per order.

## Wrong guesses and failures

- **Any damage must drop the uncommitted entries.** Only a gap with a later batch must: at the end of the journal, they are a valid prefix and may be committed elsewhere. The test with a destroyed block found it.
- **A verdict is final.** A start recorded "complete" for its predecessor and crashed before the seal. Then a sector of the old file failed, and the next start sealed the shorter log without a loss: a final offset that was too low.
  The recovery property test found it in about one run of three. A log is now complete only if no later damage has been recorded (`DamageAfterInterruptedStartGivesNoLowOffset`).
- **A group of one needs nothing new.** It took a restored directory for a crash, because only other members expose an old disk. It now uses the check for copied files, and a clean stop closes the journal (`AnswersUnknownAfterTheRestoreOfAnOpenDirectory`).
- **An old expired index is a floor.** The fixture with an archive showed that the release's feed still returned entries which only some holders had expired. As a floor, the upgrade would have deleted them everywhere. It is now a field of the log's record that removes nothing.
- **The old replay can run first, and the new one continue.** That is wrong for one unconverted directory among converted ones. Segments are one more source of entries instead.
- A spare that is needed only at the peak of a cycle is never written, so it aged out and was created again in each cycle. Being the spare now counts as a use.
- **An owner frees a sparse file by a new generation**, as it freed a segment. An idle log on a busy node then closed a generation, and made a span, for each journal file. It now appends its entries again, as a member does.
- A fault test that scales a slowdown by the steady CPU use became 12% harsher when that use fell. The earlier code had the same tail at the same absolute slowdown.
- Nodes that never became ready looked like a stuck journal. The event loop's task list dropped a driver that another woke while sending; the slower start only made it frequent.

## Not done

- The converter needs free space for a second copy of the history. It could delete each segment once its chunks are synced, from a saved list of extents.
- `hst log --name` on a replaced disk does not know which logs it lacks. It could compare the chunks with the `logs/` records in `view.db`.
- With one voter, the committed entries after a damaged batch go into a chunk, but the group seals the log at the gap, so only a reader of that chunk sees them. A `DeliveryLog` seals after them.
- The inference of lost commit marks in archived segments lost its tests with the writer of segments. The code is unchanged, but it no longer accepts a chunk's entry as proof, because chunks have no terms.
- Recovery and replay read every journal file whole, and the needed ones twice.
