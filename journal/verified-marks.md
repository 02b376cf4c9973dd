# Where the log records' code and model disagreed

**Problem.** [log-records.md](log-records.md) and [spans.md](spans.md) list three places where the code left the [model](controller-model.md). I added each to Spin. One was a defect.

| Rule | The code | What the search shows | Change |
|---|---|---|---|
| L10 | It excused an absent node with a drain mark and without a duty | **Unsafe** (`MutantExcuseUnverifiedMark`). The mark is a shared record, so any witness restores it after a rollback. The records of the node's logs are private, so they stay lost. The node then seems to have no duty, the term is verified without it, and a consumer's list lacks a log with saved orders | A verified term writes `verified-marks/NAME`, which no node reads and so no rebuild restores. Only that excuses a node |
| R2 | An empty disk gets no verdict, nor does the disk that it has replaced | Safe, unless a copy was created on the empty disk (`WitnessLimitReplacedDiskReturns`). That is one bad disk, which the quorum rule covers. Two starts in a row without the volume give the real disk a verdict, which is the safe error | Model and docs only |
| S1 | A leaving member does not wait for the span's record | The earlier note was wrong. `HeldLog::release_storage()` reads the commit history in the `logs/` record, and writes every committed entry to a chunk first | The model lets a member write its chunk without being named |

## Options for L10

| Option | Verdict |
|---|---|
| Excuse nobody, as first modeled | After a wide drain whose nodes have stopped, no term is verified until they are removed |
| Excuse only a mark that no rebuild has restored | My first guess. It misses a mark that an operator sets in an unverified term |
| Record "drained" once the last duty ends | It needs a scan of each draining node's records in every commit of a drain |
| **Record that a verified term had the mark** | One record for each drain, in the commit of the mark. The duties are checked only when a term waits |

**Left open.** The controller cannot refuse a first member, so an owner with an outdated view can register a draining node (`WitnessLimitFirstMemberIsDraining`). The model has no undrain.
