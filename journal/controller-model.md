# The controller's records, model-checked

## Problem

The plan replaces tombstones and gossip by `logs/` and `spans/` records. Two reviews had read it, but nothing had checked it. P6 makes it harder than it looks: with
the embedded store, **one** machine that returns with an old disk rolls back the store and a member together.

Four models check it: `controller` (terms and revocations, which are built), and `log_records`, `spans` and `processes` (not built). [model.md](../docs/internals/model.md) has
their abstractions, bounds and state counts. `model/check.sh MODEL trace MutantNAME` prints each counterexample below.

**Result.** The plan as written can fork a log, drop a needed copy or hide a log from a consumer (C1 to C5), and three smaller faults follow. With the rules below, no search finds a violation.
**Tombstones can go, but only because the record takes over their content:** it keeps a generation number and its former members for good.

## Rules for `logs/`

The record is `{generation, term, sequence, members, proposed_members, former_members, state, floor}`. Its *rank* is `(generation, term, sequence)`.

| | Rule | Mutant |
|---|---|---|
| L1 | There is one request, which carries the whole record. The controller takes it only if its rank is higher. `former_members` is the union of all nodes ever listed, and `state` and `floor` take the maximum | `AcceptStaleRequest` |
| L2 | A leader sends it only once a quorum of its generation has synced its copy in its term, and while that copy has no CLOSE. That one condition covers the report of a new generation, a proposal and a withdrawal. It repeats its last request in each term of the controller | `ReportBeforeQuorum`, `WithdrawBeforeEstablished` |
| L3 | A leader that has appended no CLOSE may withdraw or replace its own proposal, with the next `sequence` | `WithdrawOnlyInLaterTerm` |
| L4 | It appends CLOSE only for its last request, and only after a quorum of the proposed members, **including each joining one**, has confirmed that its synced view has that rank. The controller's answer is not enough. CLOSE among the same nodes needs nothing | `CloseBeforeRecord`, `CloseBeforeQuorumHasRecord`, `CloseBeforeJoinerHasRecord` |
| L5 | The controller refuses a proposal that adds a draining node, and a node that knows its drain mark confirms none as a joiner. A report of `members` is a fact, and is never refused | `ProposeDrainingNode`, `DrainingNodeConfirms` |
| L6 | A node takes entries and votes only after its fresh read, only if its synced view has the record, and **only in generations from `record.generation` on** | `VoteBeforeFreshRead`, `UseBeforeRecord`, `AcceptEndedGeneration` |
| L7 | It drops its table and vote of generation G only if `record.generation > G`, or if they are equal and it is no member. Its entries follow S1 | `ReleaseWhenNotListed` |
| L8 | **A node never forgets the record**, and gets it again after an empty disk, because `former_members` names it. A finished log keeps its record too, as a further generation without members | `ForgetReleasedRecord`, `FormerMemberIsNotNamed` |
| L9 | Before the controller answers a node whose version is not an ancestor of the store's (`descends_from`, not `includes_version`), it merges that node's records by L1. It does so for **each** such node | `MergeOnlyOneNode` |
| L10 | Only a *verified* term says that a list of logs is complete, that entries are lost, or that a node is drained. The drained node must itself have confirmed its mark in that term | `TwoDomainsVerify`, `LossInUnverifiedTerm` |

A node is *suspect* if it has not subscribed in this term, or if its process has never had an update from a verified term. **A term is verified once every node has
subscribed, or all suspect nodes are in one failure domain** (`NewProcessVerifies`, `UnverifiedReadVerifies`). An absent node without a duty is excused only if a verified term has had its drain mark (`ExcuseUnverifiedMark`). It is the quorum rule of the log groups again: whatever
mattered was synced in two domains, and a process that has kept running has no old disk. A restart of the controller with one dead machine thus verifies at once. A power
loss with one dead machine waits for it or for `--lost`, as its logs do. Everything else (starts, changes of members, repair) needs only an active term.

L8 costs a node one record for each log that it has ever been listed in, about three for each start of the cluster. No timer or message visits them, except the first read after an empty disk and
a merge. Only L6 reads them, by key. So `tombstones.*`, `tombstone_sender.*`, the pings of former holders and the copy in each segment go. `may_be_obsolete()` goes once the migration has turned each tombstone into a record.
A former member redirects from its record.

## Rules for `spans/`

The record is `{end_index, holders, former_holders}`. A copy target is simply a holder that has not confirmed. Confirmations are only in the controller's memory.

| | Rule | Mutant |
|---|---|---|
| S1 | A member keeps a closed generation's committed entries until it has synced their chunks. One that has missed the CLOSE learns which those are from the commit history in the `logs/` record. A missing record deletes nothing | `ReleaseJournalWithLogRecord` |
| S2 | The controller removes a holder only if `replica_count` **other** holders have confirmed. That one rule serves repair, drains and surplus copies | `RemoveBeforeConfirmation` |
| S3 | A node reports its view's version, and the spans that name it there and that it lacks. A report confirms a span only if it belongs to the present subscription, and its version includes the write that added the holder | `CountOutdatedReport`, `CountEarlierProcess` |
| S4 | The merge of L9 takes the **union** of the holders. S2 then trims it | `StoreReplacesView` |
| S5 | Holders and former holders get the log's floor and keep it, and the merge takes its maximum | `ForgetFloor` |
| S6 | A span is lost only if the term is verified and every holder has reported that it lacks it | `LossInUnverifiedTerm` |

## Rules for `processes/`

The quorum rule needs no verdict, so P6 does not depend on these. They decide whether a copy is *intact*, which detects two bad disks.

| | Rule | Mutant |
|---|---|---|
| R1 | A node syncs its incarnation before it registers, and presents all recent ones | `RegisterBeforeSync`, `OnlyLastIncarnation` |
| R2 | The verdict is no flag of one process. The record keeps `disk_epoch`, the last incarnation whose disk was old. A copy stores the epoch in which a leader created or renewed it, and is intact only while that is the record's. An empty disk, and the return of the disk that it has replaced, get no verdict | `VerdictEndsWithProcess`, `VoteBeforeRegistration`, `VerdictOnReturningDisk` |
| R3 | The controller ignores a registration on a link that is older than the node's newest one | `AcceptEarlierLink` |

A machine that returns with both its store and a node's disk gets no verdict (`LimitStoreOnSameDisk`), so DISK_REPORT must stay. The built `has_old_disk` is the flag that R2 rejects; no decision uses it yet.

## Counterexamples to the plan

| | The plan said | What happens | Bad disks | Fix |
|---|---|---|---|---|
| C1 | A node takes entries if the record names it as a member or proposed member | A and C commit CLOSE, which replaces C. B lags. C releases, and is proposed again, as a preferred node always is. It takes the old generation from B. Both are originals, so they are a quorum of a generation that has ended | None | L6 |
| C2 | A node drops a copy when a record says so | D is proposed, withdrawn and proposed again. It sees only the first, takes the new generation and acknowledges it. Then the withdrawal arrives, and it drops a voter's copy | None | L4 or L7; keep both |
| C3 | A node keeps the records that name it | C releases and forgets. The store rolls back, and gives C the old record. The rest is C1 | The store | L8, L9 |
| C4 | A term answers once two domains have presented their versions | Only the three members witness a `logs/` write. Two other nodes activate an old store, and a consumer's list lacks a log with saved orders | The store | L10 |
| C5 | A holder leaves after its replacement has confirmed | The store rolls back to earlier holders. The real holder is not named, so its new view deletes the chunk | The store | S4 |
| C6 | A proposal is withdrawn only by a later term | A healthy owner has no later term. Its proposal names a node that then drains, and the drain never ends | None | L3 |
| C7 | The controller records, and then CLOSE commits | The controller stops before the joiner has the record. The joiner refuses entries, so the next failover needs a controller | None | L4 |
| C8 | The write that registers a process records the verdict | That process crashes. The next one has the recorded incarnation on its disk, and the old copies count as intact | One | R2 |

By reasoning, not by a search: the plan's rebuild "discards a record if a node that it names has a later view without it". If only C saw the record that released it, that discards
the one record of a live log. L1 and S4 need no discard and no pause of the controller, so the rebuild is just L9 for every node.

## The built part

With fixed members, a revocation that every node has confirmed is never undone, even with an old store and an empty disk together. The model found:

| Finding | Variant | Remedy |
|---|---|---|
| Both branches have a revocation, and the merge keeps the lost one's origin. A second node's *earlier* reinstatement then wins | `MutantConflictKeepsOrigin` | The merge becomes the record's origin. `recover_records()` does that now |
| The store is from a time when the cluster had one domain, so its own machine is the only witness | `WitnessLimitOneEarlierDomain` | A limit |
| A node that was removed after the backup runs again, and is a witness | `WitnessLimitRemovedNode` | A limit |
| Two machines have old disks | `WitnessLimitTwoOldDisks` | Beyond P6 |
| With etcd, the store rolls back to the head of a paused controller, which continues without witnesses | `MutantWitnessesOnlyAtTermStart` | Witnesses for each fresh read pass the search (`HAS_REVIVAL=1`). Ending a term after a missed renewal is cheaper, and covers all but a pause that stops the clock |

The first two limits also apply to L10, whose "every node" comes from the store.

## Options and wrong guesses

- **Forgetting a record safely.** It needs a second write after the new members have synced the first, no updates for a diverged node until the term is verified, and still a permanent record for a finished log.
  I rejected it by reasoning: L8 is one rule, and the built `View` erases nothing anyway.
- **Requiring a verified term for everything** is simpler, but after a power loss with one dead machine no node would start.
- I removed verification from `spans`, because one fault gave no counterexample without it. Two faults in turn did: a false report of loss.
- Twice a search with two faults failed because I had called a disk repaired too early. **A disk is repaired only when its node has the present record too**, not only the entries. `under_replicated_count` should include that.
- I expected L7 to be necessary by itself. With L4 it is not, so its mutant removes both.

## Not checked

Groups of four or five, nodes that share a domain, non-voters, forced recovery, `--lost`, clones, and views that peers relay. A relay must not give a node a version of an
earlier term after it has subscribed, or L10 fails. Groups of two stand for the two-machine clusters of [tombstones.md](tombstones.md). Consensus is abstract here, so run the tests of that entry against L6 and L8 before deleting anything. The simulator should assert the invariants of `check_invariants()` at each step.
