# Compaction

**Problem.** Each commit takes its own 4 KiB block, and replies and session state outlive the resumes that need them. The target is 700 retained bytes per order of 160 bytes, over three copies.

**Design.** A worker rewrites each finished segment under the same name. The catalog changes only after a sync, so the worker drops nothing
that a crash could make current again. A removed record leaves one byte, because feed cursors count the records of an entry.

## Measurements

`log_growth`, **one run** of each, at different times on a shared machine, with 200,000 and 2,000,000 orders. The times are therefore rough.

| | e07677a | With compaction |
|---|---|---|
| Retained bytes per order | 3,346 / 1,543 | 3,177 / 818 |
| Each further order, bytes | 1,343 | 556 |
| Restart, ms | 849 / 676 | 349 / 1,464 |
| Repair, s | 1.3 / 9.5 | 1.2 / 9.8 |
| Drain, s | 1.3 / 9.4 | 1.4 / 11.2 |
| Drain with `--keep-logs`, ms | | 53 / 67 |
| Feed, s | 0.5 / 4.2 | 0.9 / 7.9 |

Each further order meets the target. The average at 2,000,000 orders does not, because it includes about 520 MB of uncompacted, active and spare segments.
Copies are no faster, and the feed was slower, for a reason that is not known.

## Defects that the review found

| Defect | Fix |
|---|---|
| After a failed read the catalog drops a whole extent, and compaction then removed its intact batches too | A segment is compacted only if all its batches are valid and this process has discarded none of its entries |
| After a restart, a seal's time came from the next checkpoint. The feed could overlook a disk that was replaced between the two | After a gap the catalog takes the previous batch's time, a lower bound |
| Recovery stopped at the newest compacted segment, so a member could not vouch for earlier processes. Seeds 242 and 466 of `RandomFaultTest.CompactionLoses*` ended with unknown final offsets | Recovery reads `recovery_size` again. Seeds 0 to 1,399 pass |

The last fix gave up a restart of 320 ms at 2,000,000 orders. To regain it, the file `catalog` must store the disk history, including damage.

## Not done

- Compaction starts after 32 MiB, so the simulator's own configurations do not reach it. A temporary build with `uncompacted_size = 0` passed 400 seeds each of the suites `replication`, `server` and `accounts`.
- A restart forgets which compacted segments hold generations that were open, so those keep their replies until they expire.
- No log of 100 times the size was measured.
