# Rolling checkpoints, model-checked

## Problem

A snapshot stops a dense gateway's commits for 20 to 75 ms. The plan writes a few rows with each batch instead, each with its applied index. But `OwnershipTable`'s entries are not
idempotent, and its rows are not independent:

| Dependency | Where |
|---|---|
| An entry changes several rows, or all | A batch; EXPIRE |
| A row's result depends on its earlier content | Output and state changes append; an end record erases a row or keeps it |
| A row depends on the header | `mark_ended()` reads `position_`; RESUME reads the seal |
| The header depends on rows | EXPIRE raises `horizon_` to the `end_position` of the rows that it removes |

The model `checkpoints` has one member with all four, and `state_transfer` has three members with elections. [rolling-checkpoints.md](rolling-checkpoints.md) has what was built. [model.md](../docs/internals/model.md) has the bounds and state counts, and
`model/check.sh MODEL trace MutantNAME` prints each counterexample. With the rules below, a recovered table always equals that of the committed log.

The exhaustive search has three entries. Four exceed 6 GiB, so I ran them once with Spin's hash compaction (`-DHC4 -w28`), which can miss states: no violation in 112 million.

## Rules for a pass

A *pass* runs from the applied index B to the applied index E. An index counts the entries that an image includes.

| | Rule | Mutant |
|---|---|---|
| K1 | Images come only from the member's own applied table, and are no entries of the log | `ImageOfUncommittedEntry`, `ImageIsEntry` |
| K2 | The pass's begin has B, and the position and seal **as of B**. Its end has E, and the horizon **as of E** | `SealFromPassEnd`, `HorizonFromPassBegin` |
| K3 | Each row that exists at B gets an image with its index. **If it is deleted first, its image says that it is absent, with an index too.** Any other key is absent at B | `DeletedRowKeepsImage`, `AbsentRowHasNoIndex` |
| K4 | All parts of a large row come from one version of it, which stays pinned until the last is written | `PartsFromLiveRow` |
| K5 | The end follows every entry before E in the journal, in its committed version. A member can apply entries that its slow disk lacks, or has from a deposed leader | `PassOvertakesEntries` |
| K6 | Entries before B are released only once the end is synced, and a chunk has them. The earlier pass stays until then | `ReleaseToPassEnd`, `ReleaseBeforePassIsSynced` |
| K7 | Recovery uses only the last complete pass, and replays from B. It applies **each record** to its row only if the entry's index is at least the row's, and applies every entry to the header. EXPIRE makes that test for each row | `ReplayIgnoresRowIndex`, `SkipWholeEntry` |
| K8 | The table answers nothing before the replay has reached E. The end is the commit mark for that | `ServeBeforePassEnd` |

Derived fields (`account_rows_`, the two counters, `interrupted_sessions_`) are computed after the replay. The filter of K7 belongs in one accessor through which every `apply_*()` gets its row.

**K7 is right only while no row's result depends on another row.** Messages between accounts must keep that: the receiver's record carries the message itself, and reads nothing from the sender's row.
A property test should compare a recovery from random indexes with the plain table, for random entries.

## Rules for a transfer

A transfer is a pass that goes to a peer, and then one APPEND from B to the sender's end, with the sender's accepted term.

| | Rule | Mutant |
|---|---|---|
| T1 | A member acknowledges only with a complete state and every later entry | `AcknowledgeWithoutState` |
| T2 | **A lagging member keeps its copy, and votes with it,** until one synced write replaces it | `DiscardCopyAtTransferStart` |
| T3 | At that moment it checks again that the sender's term is at least its promise, and that the new copy ranks higher than its own | `InstallIgnoresPromise`, `InstallWorseCopy` |
| T4 | Any member sends its state, without an election, to any member that needs released entries | `OnlyLeaderSendsState`, `StateOnlyForNewMember` |
| T5 | **A voter refuses a candidate that ranks lower and needs entries which the voter has released.** The voter then campaigns itself | `CountVoteWithGap`, `RefusingVoterDoesNotCampaign` |

A receiver *needs released entries* if the sender's first entry is beyond the receiver's end, when both have accepted the same term, and otherwise beyond the receiver's commit index.

## Counterexamples to the plan, and to today's code under it

| | What happens | Fix |
|---|---|---|
| 1 | **`Candidate::handle_vote()` counts a better vote whose suffix it cannot accept, and ignores the suffix.** Today only damage causes that. With released entries a lagging candidate wins, and overwrites committed orders | T5 |
| 2 | The candidate has promised a term whose winner died. It cannot win for the gap, and T3 rejects the other member's state for its older term. Nobody else has a reason to campaign, so the fence never commits | T5's second sentence |
| 3 | The leader starts a transfer from outdated knowledge. The receiver has caught up and acknowledged meanwhile, and discards its copy. The loss of the leader then loses a saved order | T2, T3 |
| 4 | EXPIRE removes a row before the pass reaches it. The replay has no row to raise the horizon from, so a query gets "nothing delivered" instead of "unknown", and the client sends saved orders again | K2 |
| 5 | Without an index for the absent row, a replayed FENCE creates it again with a later `end_position`, and the members' horizons differ | K3 |
| 6 | A RESUME that had no effect is replayed under a later seal, and takes effect | K2 |
| 7 | An image has the new leader's entry, while the journal still has the paused owner's. The replay applies that one to the other rows | K5 |

## An option that I did not model

**Copy on write:** before an entry changes a row that the pass has not reached, write that row. Every image is then as of B, so K2, K3, K7 and K8 and the independence of rows are not needed, and
`apply_*()` stays as it is. But the pass no longer sets its own pace: its first batches write one image for each order, and EXPIRE writes all that it removes. Both designs need K4's pinning. If messages between accounts ever make one row
depend on another, switch to this.

## Not checked

Damage inside the journal, old disks together with a transfer, changes of members during one, and memory. A crash is a prefix of the writes, which [the format](journal-and-chunks.md) must provide.
`apply_expire()` and `apply_seal()` visit every row, so they stall a large table even without snapshots. A queue of the ended rows, in the order of `end_index`, bounds the first.
